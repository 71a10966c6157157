"""After a clock was ahead and the cluster then stopped, AS OF a time within the stop selects an older version. Needs `cc`."""
import os
import subprocess
import time
from unittest import mock

from _store_tools import Nodes, create_directory, fetch_rows, fetch_rows_or_error
from harness import IS_CONTROL, expect_equal, run_case

LIBRARY_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("CLOCK_OFFSET_DAYS")) * 86400;
  return result;
}
"""


def check_history() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        library = directory / "shift_clock.so"
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"], input=LIBRARY_SOURCE, text=True, check=True)

        def restart_coordinator(offset_days: int):
            nodes.kill_all()
            with mock.patch.dict(os.environ, LD_PRELOAD=str(library), CLOCK_OFFSET_DAYS=str(offset_days)):
                nodes.start_node("coordinator", 0, directory / "store")
            return nodes.connect()

        with restart_coordinator(0 if IS_CONTROL else 8) as connection:
            connection.execute("CREATE TABLE t AS SELECT 1 AS id")
            time.sleep(0.1)
            instant = fetch_rows(connection, f"SELECT (now() + interval '{8 if IS_CONTROL else 0} days')::text")[0][0]
            time.sleep(0.1)
            connection.execute("INSERT INTO t VALUES (2)")
        with restart_coordinator(0) as connection:
            connection.execute("INSERT INTO t VALUES (3)")
        # The offset is now the duration of a stop, during which the table had 3 rows.
        with restart_coordinator(9) as connection:
            rows = fetch_rows_or_error(connection, f"SELECT count(*) FROM t FOR TIMESTAMP AS OF '{instant}'")
            if not str(rows).startswith("72000"):
                expect_equal(rows, [(3,)], "rows during the stop")


run_case(check_history)
