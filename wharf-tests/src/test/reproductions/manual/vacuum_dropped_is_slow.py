"""At cloud latency, a purge spends almost a second of sequential store requests on each dropped table, even an empty one.

Control: no dropped tables.
"""
import time

from _limits import create_and_drop_tables, run_timed, start_cloud_store
from harness import IS_CONTROL, Cluster, Violation, expect_equal, run_case

TABLE_COUNT = 0 if IS_CONTROL else 100
MAX_SECONDS = 30


def check_purge_time() -> None:
    with start_cloud_store() as store_options, Cluster(*store_options, coordinators=1, workers=1, heap="512m") as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE shipments (id int, customer int) WITH (erase_key = 'customer')")
        for index in range(100):
            connection.execute("INSERT INTO shipments VALUES (%s, %s)", (index, index))
        create_and_drop_tables(cluster, TABLE_COUNT)
        connection.execute("ERASE FROM shipments WHERE customer = 1")
        connection.execute("OPTIMIZE shipments PURGE")
        start_seconds = time.monotonic()
        run_timed(connection, "VACUUM DROPPED")
        run_timed(connection, "VACUUM shipments")
        elapsed_seconds = time.monotonic() - start_seconds
        expect_equal(connection.execute("SELECT state FROM system.erasures").fetchall(), [("purged",)], "state of the batch")
        if elapsed_seconds > MAX_SECONDS:
            raise Violation(f"with {TABLE_COUNT} empty dropped tables the purge took {elapsed_seconds:.0f} s, expected under {MAX_SECONDS} s")


run_case(check_purge_time)
