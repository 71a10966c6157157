"""A purge comes early if the clock goes ahead during a stop, and stays so for over an hour. One that was behind must cause none.
So it does if the clock goes ahead twice, lands just before the deadline, or is ahead during the VACUUM of a rewritten batch.
"""
import time

import psycopg

from _clock import restart_coordinator
from _store_tools import Nodes, create_directory, fetch_rows, fetch_rows_or_error, wait_until
from harness import IS_CONTROL, expect_equal, run_case

BASE_DAYS = 60
DEADLINE_QUERY = "SELECT purge_deadline FROM system.erasures WHERE table_name = 'ahead'"


def create_erased_table(connection: psycopg.Connection, name: str, deadline_days: int) -> int:
    """Returns the table's version before the ERASE."""
    connection.execute(f"CREATE TABLE {name} WITH (erase_key = 'id', purge_deadline_days = {deadline_days}) AS SELECT generate_series(1, 3) AS id")
    version = fetch_rows(connection, "SELECT max(sequence) FROM system.commits")[0][0]
    connection.execute(f"ERASE FROM {name} WHERE id = 1")
    return version


def list_expired_tables(connection: psycopg.Connection, versions: dict[str, int], timeout_seconds: float) -> list[str]:
    """Waits until each table's version has expired, or for `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        names = [name for name, version in versions.items()
                 if fetch_rows_or_error(connection, f"SELECT count(*) FROM {name} FOR VERSION AS OF {version}") != [(2,)]]
        if len(names) == len(versions) or time.monotonic() >= deadline:
            return names
        time.sleep(0.5)


def check_purge() -> None:
    failures = []
    with create_directory() as directory, Nodes(directory) as nodes:
        def restart(elapsed_days: int, error_days: float) -> psycopg.Connection:
            return restart_coordinator(nodes, BASE_DAYS + elapsed_days + (0 if IS_CONTROL else error_days))

        with restart(0, 0) as connection:
            ahead_version = create_erased_table(connection, "ahead", 30)
            purge_deadline = fetch_rows(connection, DEADLINE_QUERY)
        with restart(0, -8) as connection:
            connection.execute("CREATE SCHEMA behind")
        with restart(0, 365) as connection:
            connection.execute("CREATE SCHEMA ahead")
            if fetch_rows(connection, DEADLINE_QUERY) != purge_deadline:
                failures.append("behind")
            vacuumed_version = create_erased_table(connection, "vacuumed", 2)
        # The clock has now been ahead for a day. The later cases take that time for right.
        with restart(1, 365) as connection:
            failures += list_expired_tables(connection, {"ahead": ahead_version}, 90)
            wait_until(lambda: fetch_rows(connection, "SELECT state FROM system.erasures WHERE table_name = 'vacuumed'") == [("rewritten",)], 90, "rewritten")
            versions = {"twice": create_erased_table(connection, "twice", 5), "near_deadline": create_erased_table(connection, "near_deadline", 20)}
        with restart(1, 365 + 10) as connection:
            connection.execute("VACUUM vacuumed")
            failures += list_expired_tables(connection, {"vacuumed": vacuumed_version}, 0)
        with restart(1, 365 + 20 - 1 / 24) as connection:
            failures += list_expired_tables(connection, versions, 90)
    expect_equal(failures, [], "cases with an early purge")


run_case(check_purge)
