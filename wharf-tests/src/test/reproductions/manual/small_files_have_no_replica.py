"""Frequently read files of up to 8,192 rows have no second replica, so a dashboard reads the store after the loss of a zone.

Control: files of 9,000 rows instead of 8,000.
"""
import re
import shutil
import signal
import time

import psycopg

from _limits import start_cloud_store
from harness import IS_CONTROL, Cluster, expect_equal, run_case

PARTITION_COUNT = 120
ROW_COUNT = PARTITION_COUNT * (9000 if IS_CONTROL else 8000)
QUERY = "SELECT sum(amount) FROM shipments WHERE customer_id % 7 = 3"


def measure_store_bytes(connection: psycopg.Connection) -> int:
    plan = "\n".join(row[0] for row in connection.execute(f"EXPLAIN ANALYZE {QUERY}"))
    return sum(map(int, re.findall(r"bytes from the store: (\d+)", plan)))


def check_replicas() -> None:
    with start_cloud_store() as store_options, Cluster("--zone=a,b", *store_options, coordinators=1, workers=4, heap="600m") as cluster:
        connection = cluster.connect()
        connection.execute(f"CREATE TABLE shipments WITH (partitioning = 'day') AS SELECT g % {PARTITION_COUNT} AS day, g * 7919::bigint % 100003 AS customer_id, "
                           f"g % 1000 AS amount FROM generate_series(1, {ROW_COUNT}) g")
        cluster.stop()
        for cache in cluster.directory.glob("nodes/worker-*/local"):
            shutil.rmtree(cache)
        cluster.start_stopped_nodes()
        connection = cluster.connect()
        connection.execute("SET wharf.result_cache = off")
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline:
            connection.execute(QUERY)
            time.sleep(0.2)
        before = measure_store_bytes(connection)
        for worker in ("worker-0", "worker-2"):
            cluster.signal_node(worker, signal.SIGKILL)
        time.sleep(1)
        expect_equal((before, measure_store_bytes(connection)), (0, 0), "bytes from the store before and after the loss of a zone")


run_case(check_replicas)
