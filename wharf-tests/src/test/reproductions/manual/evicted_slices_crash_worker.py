"""Concurrent GROUP BY queries whose bucket slices were evicted end workers with OutOfMemoryError.

Promise: W6 and W9 (a statement spills, waits or fails with 53200, and the node keeps running).
Expected: 24 queries return their counts, and all workers run. Actual: workers exit with "Java heap space".
Cause: each coordinator gives its slice layouts the whole budget, so two keys exceed the workers' slice caches. A query task
then fetches its own copy of every missing slice (SliceClient.openSlices) and holds all of them until it ends. No pool
accounts for them, and concurrent tasks share no fetch. `--control` disables BUCKET_SLICES.

Environment: HEAP_MIB (default 512) scales the heap and the table; COORDINATOR_COUNT (default 2).
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case

HEAP_MIB = int(os.environ.get("HEAP_MIB", "512"))
COORDINATOR_COUNT = int(os.environ.get("COORDINATOR_COUNT", "2"))
WORKER_COUNT = 8
CLIENT_COUNT = 24
ROW_COUNT = 13_000_000 * HEAP_MIB // 512
GROUP_COUNTS = {"customer_id": 100003, "depot_id": 100019}
QUERIES = [f"SELECT count(*) FROM (SELECT {key}, max(note) AS m FROM shipments GROUP BY 1) g WHERE m > '0'" for key in GROUP_COUNTS]


def load_slices(connection: psycopg.Connection, query: str) -> None:
    """Plans `query` until it reads slices. EXPLAIN counts as a use, like a run."""
    for _ in range(10 if IS_CONTROL else 600):
        if any("bucket slices" in line for line, in connection.execute(f"EXPLAIN {query}")):
            break
        time.sleep(0.1)
    time.sleep(2)


def run_query(cluster: Cluster, client_index: int) -> str | None:
    """Returns None, or a description of the failure."""
    key_index = client_index % len(QUERIES)
    try:
        with cluster.connect(key_index % COORDINATOR_COUNT) as connection:
            group_count, = connection.execute(QUERIES[key_index]).fetchone()
    except psycopg.Error as error:
        return f"{error.sqlstate}: {str(error)[:150]}"
    return None if group_count == list(GROUP_COUNTS.values())[key_index] else f"wrong count {group_count}"


def check_workers_survive() -> None:
    options = [f"--worker-heap={HEAP_MIB}m", *["--disabled-fast-paths=BUCKET_SLICES"] * IS_CONTROL]
    with Cluster(*options, workers=WORKER_COUNT, coordinators=COORDINATOR_COUNT) as cluster:
        with cluster.connect() as connection:
            connection.execute("CREATE TABLE shipments (customer_id int, depot_id int, note text) WITH (target_file_rows = 400000)")
            connection.execute(f"INSERT INTO shipments SELECT i % 100003, i % 100019, md5(i::text) FROM generate_series(1, {ROW_COUNT}) i")
        for key_index, query in enumerate(QUERIES):
            with cluster.connect(key_index % COORDINATOR_COUNT) as connection:
                load_slices(connection, query)
        workers = [f"worker-{index}" for index in range(WORKER_COUNT)]
        expect_equal([name for name in workers if not cluster.get_pid(name)], [], "workers that exited during the loads")
        start_time = time.monotonic()
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            failures = [failure for failure in executor.map(lambda index: run_query(cluster, index), range(CLIENT_COUNT)) if failure]
        print(f"{CLIENT_COUNT} queries took {time.monotonic() - start_time:.1f} s; {len(failures)} failed: {sorted(set(failures))[:3]}")
        exited = [name for name in workers if "OutOfMemoryError" in (cluster.directory / "nodes" / name / "log").read_text()]
        expect_equal(exited, [], "workers that exited with OutOfMemoryError")
        expect_equal(len(failures), 0, "failed queries")


run_case(check_workers_survive)
