"""A query is in the query history although its coordinator crashes just afterward."""
import signal
import time

from harness import IS_CONTROL, Cluster, expect_equal, run_case

RECORDED_QUERIES = "SELECT count(*) FROM system.query_history WHERE query = 'SELECT ? AS recorded'"


def count_recorded_queries(cluster: Cluster, expected_count: int) -> int:
    deadline = time.monotonic() + 25
    with cluster.connect() as connection:
        while (count := connection.execute(RECORDED_QUERIES).fetchone()[0]) < expected_count and time.monotonic() < deadline:
            time.sleep(1)
    return count


def check_queries() -> None:
    with Cluster(coordinators=1, workers=1) as cluster:
        # A flush may fall between one query and its crash, but hardly between all three.
        for query_count in range(1, 4):
            with cluster.connect() as connection:
                connection.execute("SELECT 1 AS recorded")
            if not IS_CONTROL:
                cluster.signal_node("coordinator-0", signal.SIGKILL)
                while cluster.get_pid("coordinator-0"):
                    time.sleep(0.1)
                cluster.start_stopped_nodes()
            expect_equal(query_count - count_recorded_queries(cluster, query_count), 0, "lost queries")


run_case(check_queries)
