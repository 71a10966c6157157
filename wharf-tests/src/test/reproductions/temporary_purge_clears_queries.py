"""An hour after any login drops a temporary table with an ERASE, its purge empties system.queries for all users."""
import os

from _preload import start_preloaded_coordinator
from _store_tools import Nodes, create_directory, fetch_rows, wait_until
from harness import IS_CONTROL, expect_equal, run_case

# The wall clock is ahead by one second for each byte of OFFSET_FILE.
LIBRARY_SOURCE = """
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  struct stat file;
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && !stat(getenv("OFFSET_FILE"), &file)) time->tv_sec += file.st_size;
  return result;
}
"""


def check_queries() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        offset_file = directory / "offset"
        offset_file.touch()
        connection = start_preloaded_coordinator(nodes, LIBRARY_SOURCE, OFFSET_FILE=str(offset_file))
        connection.execute("CREATE USER reader")
        with nodes.connect() as reader:
            reader.execute("SET ROLE reader")
            reader.execute("CREATE TEMP TABLE x (k int) WITH (erase_key = 'k')")
            if not IS_CONTROL:
                reader.execute("ERASE FROM x WHERE k = 1")
            reader.execute("DROP TABLE x")
        os.truncate(offset_file, 2 * 3600)
        wait_until(lambda: not fetch_rows(connection, "SELECT 1 FROM system.erasures WHERE state <> 'purged'"), 90, "the batch is purged")
        rows = fetch_rows(connection, "SELECT count(*) FROM system.queries WHERE query = 'CREATE USER reader'")
        expect_equal(rows, [(1,)], "rows of another user in system.queries")


run_case(check_queries)
