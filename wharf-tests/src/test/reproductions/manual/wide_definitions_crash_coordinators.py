"""The definitions of temporary tables with 1,600 columns exhaust the coordinators' heaps before they reach the limit on definitions.

Control: the tables have 16 columns.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from _guards import expect_running_nodes
from _wire import get_sqlstate
from harness import IS_CONTROL, Cluster, run_case

COLUMN_COUNT = 16 if IS_CONTROL else 1600
SESSION_COUNT = 12


def create_tables(connection: psycopg.Connection) -> int:
    connection.execute(f"CREATE TEMP TABLE wide ({', '.join(f'c{index} int' for index in range(COLUMN_COUNT))})")
    for table_count in range(200):
        if get_sqlstate(connection, f"CREATE TEMP TABLE t{table_count} (LIKE wide)"):
            break
    return table_count


def check_definitions() -> None:
    with Cluster(workers=1, heap="256m") as cluster:
        cluster.connect().execute("CREATE USER analyst")
        connections = [cluster.connect(user="analyst") for _ in range(SESSION_COUNT)]
        with ThreadPoolExecutor(SESSION_COUNT) as threads:
            table_count = sum(threads.map(create_tables, connections))
        time.sleep(10)  # A checkpoint may follow the last statement.
        expect_running_nodes(cluster, f"after {table_count} tables")


run_case(check_definitions)
