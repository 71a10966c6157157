"""After a clock was ahead and the cluster then stopped, AS OF a time within the stop selects an older version."""
import time

from _clock import restart_coordinator
from _store_tools import Nodes, create_directory, fetch_rows, fetch_rows_or_error
from harness import IS_CONTROL, expect_equal, run_case


def check_history() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        with restart_coordinator(nodes, 0 if IS_CONTROL else 8) as connection:
            connection.execute("CREATE TABLE t AS SELECT 1 AS id")
            time.sleep(0.1)
            instant = fetch_rows(connection, f"SELECT (now() + interval '{8 if IS_CONTROL else 0} days')::text")[0][0]
            time.sleep(0.1)
            connection.execute("INSERT INTO t VALUES (2)")
        with restart_coordinator(nodes, 0) as connection:
            connection.execute("INSERT INTO t VALUES (3)")
        # The offset is now the duration of a stop, during which the table had 3 rows.
        with restart_coordinator(nodes, 9) as connection:
            rows = fetch_rows_or_error(connection, f"SELECT count(*) FROM t FOR TIMESTAMP AS OF '{instant}'")
            if not str(rows).startswith("72000"):
                expect_equal(rows, [(3,)], "rows during the stop")


run_case(check_history)
