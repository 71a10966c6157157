"""A purge comes early if the clock stays ahead for over an hour, or was behind while the batch was pending."""
import time

from _clock import restart_coordinator
from _store_tools import Nodes, create_directory, fetch_rows, fetch_rows_or_error
from harness import IS_CONTROL, expect_equal, run_case

BASE_DAYS = 60
DEADLINE_QUERY = "SELECT purge_deadline FROM system.erasures"


def check_purge() -> None:
    failures = []
    with create_directory() as directory, Nodes(directory) as nodes:
        with restart_coordinator(nodes, BASE_DAYS) as connection:
            connection.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 3) AS id")
            version = fetch_rows(connection, "SELECT max(sequence) FROM system.commits")[0][0]
            connection.execute("ERASE FROM t WHERE id = 1")
            purge_deadline = fetch_rows(connection, DEADLINE_QUERY)
        with restart_coordinator(nodes, BASE_DAYS - (0 if IS_CONTROL else 8)) as connection:
            connection.execute("CREATE SCHEMA behind")
        with restart_coordinator(nodes, BASE_DAYS + (0 if IS_CONTROL else 365)) as connection:
            connection.execute("CREATE SCHEMA ahead")
            if fetch_rows(connection, DEADLINE_QUERY) != purge_deadline:
                failures.append("behind")
        # The clock has now been ahead for a day.
        with restart_coordinator(nodes, BASE_DAYS + (1 if IS_CONTROL else 366)) as connection:
            deadline = time.monotonic() + 90
            while time.monotonic() < deadline:
                if fetch_rows_or_error(connection, f"SELECT count(*) FROM t FOR VERSION AS OF {version}") != [(2,)]:
                    failures.append("ahead")
                    break
                time.sleep(0.5)
    expect_equal(failures, [], "cases with an early purge")


run_case(check_purge)
