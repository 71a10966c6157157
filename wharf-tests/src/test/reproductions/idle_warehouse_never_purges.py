"""A purge meets its deadline although nothing has committed for days, and no collection is due."""
import time

from _clock import restart_coordinator
from _store_tools import Nodes, create_directory, fetch_rows
from harness import IS_CONTROL, expect_equal, run_case

STATE_QUERY = "SELECT state FROM system.erasures"


def check_purge() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        with restart_coordinator(nodes, 0) as connection:
            connection.execute("CREATE TABLE t WITH (erase_key = 'id', purge_deadline_days = 3) AS SELECT generate_series(1, 3) AS id")
            # The erased row has its own file, so no rewrite of deleted rows logs an entry later.
            connection.execute("INSERT INTO t VALUES (9)")
            connection.execute("ERASE FROM t WHERE id = 9")
            connection.execute("VACUUM RETAIN '0 seconds'")
        with restart_coordinator(nodes, 2.9) as connection:
            if IS_CONTROL:
                connection.execute("INSERT INTO t VALUES (4)")
            deadline = time.monotonic() + 150
            while fetch_rows(connection, STATE_QUERY) != [("purged",)] and time.monotonic() < deadline:
                time.sleep(0.5)
            expect_equal(fetch_rows(connection, STATE_QUERY), [("purged",)], "state of the batch")


run_case(check_purge)
