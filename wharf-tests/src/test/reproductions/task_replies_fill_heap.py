"""The file descriptors of loads whose other tasks still run stay in the coordinator's heap, until it exits.

Control: each load writes one file.
"""
from collections import Counter
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

from _guards import expect_running_nodes, try_execute
from harness import IS_CONTROL, Cluster, expect_equal, run_case

LOAD_COUNT = 24
# The coordinator has memory for the descriptors of fewer loads than this.
MAX_RUNNING_LOAD_COUNT = 8
FILE_COUNT = 1 if IS_CONTROL else 190
COLUMNS = ", ".join(f"v AS c{index}" for index in range(500))
# The first half of the series yields all rows at once. The task of the second half takes minutes, and yields none.
SLOW_FILTER = f"CASE WHEN id <= 10000000 THEN id <= {FILE_COUNT} ELSE md5(repeat(id::text, 30000)) = '' END"


def format_load(index: int, condition: str) -> str:
    return (f"CREATE TABLE t{index} WITH (auto_compaction = false, target_file_rows = 1) AS SELECT {COLUMNS}"
            f" FROM (SELECT repeat(id::text, 64) AS v FROM generate_series(1, 20000000) id WHERE {condition}) s")


def check_loads() -> None:
    with Cluster("--coordinator-heap=256m", "--worker-heap=2g", coordinators=1) as cluster:
        options = f"-c statement_timeout={20 if IS_CONTROL else 240}s"
        connections = [cluster.connect(options=options) for _ in range(LOAD_COUNT)]
        with ThreadPoolExecutor(LOAD_COUNT) as executor:
            loads = [executor.submit(try_execute, connection, format_load(index, SLOW_FILTER))
                     for index, connection in enumerate(connections)]
            running = set(loads)
            while len(running) > MAX_RUNNING_LOAD_COUNT:
                running = wait(running, return_when=FIRST_COMPLETED).not_done
            expect_running_nodes(cluster, "concurrent loads of wide files")
            for connection in connections:
                connection.cancel_safe()
        outcomes = Counter(load.result() for load in loads)
        expect_equal(set(outcomes) - {"53200", "57014"}, set(), "other outcomes than a refusal or a cancellation")
        expect_equal(try_execute(connections[0], format_load(0, f"id <= {FILE_COUNT}")), "ok", "outcome of a later load")


run_case(check_loads)
