"""Writes to a permanent table are refused before the metadata of its files exhausts the coordinator's heap."""
from _guards import expect_running_nodes, try_execute
from harness import IS_CONTROL, Cluster, run_case


def check_many_files() -> None:
    query = "SELECT " + ", ".join(f"md5((id + {index})::text) AS c{index}" for index in range(1000)) + " FROM generate_series(1, 10) id"
    with Cluster("--coordinator-heap=256m", coordinators=1, workers=1) as cluster:
        connection = cluster.connect()
        connection.execute(f"CREATE TABLE t WITH (auto_compaction = false, target_file_rows = 1) AS {query}")
        for _ in range(2 if IS_CONTROL else 2000):
            # A task that lacks memory (53200) may succeed on the retry.
            if try_execute(connection, f"INSERT INTO t {query}") not in ("ok", "53200"):
                break
        expect_running_nodes(cluster, "small files of 1,000 columns")


run_case(check_many_files)
