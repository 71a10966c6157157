"""Steps of a day pass for an idle warehouse, so AS OF selects a wrong version if a wrong clock makes several of them.

ahead: the clock goes ahead in three steps, and is set right. The commit after that keeps the wrong time.
expired: the clock is behind and returns in four steps. An expired time selects the oldest retained version.
"""
import time

import psycopg

from _clock import restart_coordinator
from _store_tools import Nodes, create_directory, fetch_rows, fetch_rows_or_error
from harness import IS_CONTROL, expect_equal, run_case

BASE_DAYS = 60


def create_table(connection: psycopg.Connection, table_name: str) -> str:
    """Returns a time at which the table had one row."""
    connection.execute(f"CREATE TABLE {table_name} AS SELECT 1 AS id")
    time.sleep(0.1)
    return fetch_rows(connection, "SELECT now()::text")[0][0]


def insert_under_errors(nodes: Nodes, error_days: list[int], *statements: str) -> None:
    for day_count in error_days:
        with restart_coordinator(nodes, BASE_DAYS + (0 if IS_CONTROL else day_count)) as connection:
            for statement in ("INSERT INTO t VALUES (2)", *statements):
                connection.execute(statement)


def is_right_or_refused(connection: psycopg.Connection, instant: str, expected_count: int) -> bool:
    rows = fetch_rows_or_error(connection, f"SELECT count(*) FROM t FOR TIMESTAMP AS OF '{instant}'")
    return rows == [(expected_count,)] or str(rows).startswith("72000")


def check_history() -> None:
    failures = []
    with create_directory() as directory, Nodes(directory) as nodes:
        with restart_coordinator(nodes, BASE_DAYS) as connection:
            create_table(connection, "t")
        insert_under_errors(nodes, [1, 2, 3])
        with restart_coordinator(nodes, BASE_DAYS) as connection:
            instant = create_table(connection, "other")
        with restart_coordinator(nodes, BASE_DAYS + 4) as connection:
            if not is_right_or_refused(connection, instant, 4):
                failures.append("ahead")
    with create_directory() as directory, Nodes(directory) as nodes:
        with restart_coordinator(nodes, BASE_DAYS) as connection:
            instant = create_table(connection, "t")
        insert_under_errors(nodes, [-4, -3, -2, -1], "VACUUM RETAIN '0 seconds'")
        with restart_coordinator(nodes, BASE_DAYS) as connection:
            connection.execute("INSERT INTO t VALUES (3)")
            if not is_right_or_refused(connection, instant, 1):
                failures.append("expired")
    expect_equal(failures, [], "cases with a wrong version")


run_case(check_history)
