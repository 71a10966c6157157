"""A clock that is ahead makes a pending purge due, which expires the history of its table."""
import time

from _clock import restart_coordinator
from _store_tools import Nodes, create_directory, fetch_rows, fetch_rows_or_error
from harness import IS_CONTROL, expect_equal, run_case


def check_history() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        with restart_coordinator(nodes, 0) as connection:
            connection.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 3) AS id")
            version = fetch_rows(connection, "SELECT max(sequence) FROM system.commits")[0][0]
            connection.execute("ERASE FROM t WHERE id = 1")
        with restart_coordinator(nodes, 0 if IS_CONTROL else 365) as connection:
            deadline = time.monotonic() + 90
            while time.monotonic() < deadline:
                rows = fetch_rows_or_error(connection, f"SELECT count(*) FROM t FOR VERSION AS OF {version}")
                expect_equal(rows, [(2,)], "rows of a version from minutes ago")
                time.sleep(0.5)


run_case(check_history)
