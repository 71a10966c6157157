"""Concurrent table_changes queries over one DELETE of 120,000 files exhaust the coordinator's heap.

Control: the same queries, one after another.
"""
from concurrent.futures import ThreadPoolExecutor

import psycopg

from _guards import expect_running_nodes
from _limits import run_timed
from _store_tools import create_directory
from _tiny_files import COLUMNS, write_tiny_files
from harness import IS_CONTROL, Cluster, expect_equal, run_case

FILE_COUNT, CLIENT_COUNT = 120_000, 6


def run_query(cluster: Cluster, query: str) -> object:
    try:
        with cluster.connect(user="analyst") as connection:
            return connection.execute(query).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


def get_version(connection: psycopg.Connection) -> int:
    return connection.execute("SELECT max(sequence) FROM system.commits").fetchone()[0]


def check_queries() -> None:
    with create_directory() as lake_directory:
        write_tiny_files(lake_directory, FILE_COUNT)
        with Cluster("--coordinator-heap=512m", coordinators=1) as cluster:
            connection = cluster.connect()
            connection.execute(f"CREATE TABLE shipments ({COLUMNS}) WITH (partitioning = 'day', auto_compaction = false)")
            connection.execute(f"ALTER TABLE shipments ADD FILES '{lake_directory}/'")
            connection.execute("CREATE USER analyst; GRANT SELECT ON shipments TO analyst")
            start_version = get_version(connection)
            run_timed(connection, "DELETE FROM shipments WHERE id % 4 = 0")
            query = f"SELECT count(*) FROM table_changes('shipments', {start_version}, {get_version(connection)})"
            with ThreadPoolExecutor(1 if IS_CONTROL else CLIENT_COUNT) as executor:
                outcomes = set(executor.map(run_query, [cluster] * CLIENT_COUNT, [query] * CLIENT_COUNT))
            expect_running_nodes(cluster, f"{CLIENT_COUNT} concurrent queries")
            expect_equal(outcomes - {FILE_COUNT, "53200"}, set(), "unexpected outcomes")


run_case(check_queries)
