"""Runs VACUUM on a store that has space for a given number of files."""
from _preload import start_preloaded_coordinator
from _store_tools import Nodes, create_directory
from _wire import get_sqlstate
from harness import expect_equal

# Once QUOTA_FILE exists, STORE has space for as many files as that has bytes.
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
static __thread long file_count;
static int count_file(const char *path, const struct stat *file, int type) {
  file_count += type == FTW_F;
  return 0;
}
int open64(const char *path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  int mode = va_arg(arguments, int);
  va_end(arguments);
  const char *store = getenv("STORE");
  struct stat quota;
  if ((flags & O_CREAT) && !strncmp(path, store, strlen(store)) && !stat(getenv("QUOTA_FILE"), &quota)) {
    file_count = 0;
    ftw(store, count_file, 8);
    if (file_count >= quota.st_size) {
      errno = ENOSPC;
      return -1;
    }
  }
  return ((int (*)(const char *, int, ...)) dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


def check_vacuum(free_file_count: int, restarts: bool = False) -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        store, quota_file = directory / "store", directory / "quota"
        connection = start_preloaded_coordinator(nodes, LIBRARY_SOURCE, STORE=str(store), QUOTA_FILE=str(quota_file))
        connection.execute("CREATE TABLE t WITH (partitioning = 'id', auto_compaction = false) AS SELECT generate_series(1, 30) AS id")
        connection.execute("DROP TABLE t")
        expect_equal(len(list(store.rglob("*.parquet"))), 30, "files before the VACUUM")
        file_count = sum(path.is_file() and path.parent.name != ".temporary" for path in store.rglob("*"))
        quota_file.write_bytes(bytes(file_count + free_file_count))
        if restarts:
            nodes.kill_all()
            connection = start_preloaded_coordinator(nodes, LIBRARY_SOURCE, STORE=str(store), QUOTA_FILE=str(quota_file))
        expect_equal(get_sqlstate(connection, "VACUUM RETAIN '0 seconds'"), None, "SQLSTATE of VACUUM on a full store")
        expect_equal(list(store.rglob("*.parquet")), [], "files of the dropped table")
