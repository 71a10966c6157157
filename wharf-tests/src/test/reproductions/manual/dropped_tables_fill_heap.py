"""Dropped temporary tables stay in the coordinator's heap without a limit, until it exits.

Control: `VACUUM RETAIN '0 seconds'` expires the history after every 20,000 tables.
"""
import psycopg

from _guards import expect_running_nodes
from _limits import create_and_drop_tables
from harness import IS_CONTROL, Cluster, run_case

TABLE_COUNT, TABLES_PER_ROUND = 360_000, 20_000


def check_heap() -> None:
    with Cluster(coordinators=1, workers=1, heap="256m") as cluster:
        for dropped_count in range(0, TABLE_COUNT, TABLES_PER_ROUND):
            try:
                create_and_drop_tables(cluster, TABLES_PER_ROUND)
                if IS_CONTROL:
                    cluster.connect().execute("VACUUM RETAIN '0 seconds'")
            except psycopg.Error as error:
                expect_running_nodes(cluster, f"after {dropped_count} dropped tables")
                if error.sqlstate not in ("53200", "54000"):
                    raise
                return


run_case(check_heap)
