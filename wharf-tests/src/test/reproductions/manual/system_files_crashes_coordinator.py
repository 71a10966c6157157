"""Concurrent queries of system.files exhaust the coordinator's heap, although the table's metadata is within its limit.

Control: the same queries, one after another.
"""
from concurrent.futures import ThreadPoolExecutor

import psycopg

from _guards import expect_running_nodes
from _store_tools import create_directory
from _tiny_files import COLUMNS, write_tiny_files
from harness import IS_CONTROL, Cluster, expect_equal, run_case

FILE_COUNT, CLIENT_COUNT = 120_000, 16
QUERY = "SELECT schema_name, table_name, count(*) FROM system.files GROUP BY 1, 2 ORDER BY 3 DESC"


def run_query(cluster: Cluster) -> object:
    try:
        with cluster.connect(user="analyst") as connection:
            return connection.execute(QUERY).fetchone()
    except psycopg.Error as error:
        return error.sqlstate


def check_queries() -> None:
    with create_directory() as lake_directory:
        write_tiny_files(lake_directory, FILE_COUNT)
        with Cluster("--coordinator-heap=512m", coordinators=1) as cluster:
            connection = cluster.connect()
            connection.execute(f"CREATE TABLE shipments ({COLUMNS}) WITH (partitioning = 'day', auto_compaction = false)")
            connection.execute(f"ALTER TABLE shipments ADD FILES '{lake_directory}/'")
            connection.execute("CREATE USER analyst; GRANT SELECT ON shipments TO analyst")
            with ThreadPoolExecutor(1 if IS_CONTROL else CLIENT_COUNT) as executor:
                outcomes = set(executor.map(run_query, [cluster] * CLIENT_COUNT))
            expect_running_nodes(cluster, f"{CLIENT_COUNT} concurrent queries")
            expect_equal(outcomes - {("public", "shipments", FILE_COUNT), "53200"}, set(), "unexpected outcomes")


run_case(check_queries)
