"""A coordinator loads a large commit of its peer once, however many probes of the log arrive meanwhile."""
from _guards import expect_running_nodes, run_concurrently
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_large_commit() -> None:
    file_count = 2 if IS_CONTROL else 200
    query = "SELECT " + ", ".join(f"md5((id + {index})::text) AS c{index}" for index in range(1000)) + f" FROM generate_series(1, {file_count}) id"
    with Cluster("--coordinator-heap=256m", workers=1) as cluster:
        writer = cluster.connect()
        writer.execute("CREATE TABLE lease (id int)")
        readers = [cluster.connect(index % 2) for index in range(16)]
        writer.execute(f"CREATE TABLE t WITH (auto_compaction = false, target_file_rows = 1) AS {query}")
        outcomes = run_concurrently(readers, lambda reader: reader.execute("SELECT count(*) FROM t"))
        expect_running_nodes(cluster, "a commit of 200 files of 1,000 columns")
        expect_equal(outcomes, {"ok": len(readers)}, "outcomes of the readers")


run_case(check_large_commit)
