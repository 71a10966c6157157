"""Writes and reads a table's history under clocks that are wrong by whole days."""
import time

import psycopg

from _clock import restart_coordinator
from _store_tools import Nodes, fetch_rows, fetch_rows_or_error
from harness import IS_CONTROL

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
