"""A statement that reads many past versions, each a copy of the metadata, is refused instead of ending the coordinator."""
from _guards import expect_running_nodes, try_execute
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_past_versions() -> None:
    query = "SELECT " + ", ".join(f"md5((id + {index})::text) AS c{index}" for index in range(1000)) + " FROM generate_series(1, 20) id"
    with Cluster("--coordinator-heap=256m", coordinators=1, workers=1) as cluster:
        connection = cluster.connect()
        connection.execute(f"CREATE TABLE wide WITH (auto_compaction = false, target_file_rows = 1) AS {query}")
        for _ in range(9):
            connection.execute(f"INSERT INTO wide {query}")
        connection.execute("CREATE TABLE t (id int) WITH (auto_compaction = false)")
        for _ in range(30):
            connection.execute("INSERT INTO t VALUES (1)")
        versions = [row[0] for row in connection.execute("SELECT added_sequence FROM system.files WHERE table_name = 't' ORDER BY 1")]
        # After a restart from a checkpoint, every older version is rebuilt from the store.
        connection.execute("DROP TABLE wide")
        for _ in range(1001):
            connection.execute("COMMENT ON TABLE t IS 'x'")
        connection.execute("SELECT pg_sleep(2)")
        cluster.stop()
        cluster.start_stopped_nodes()
        connection = cluster.connect()

        counts = [f"(SELECT count(*) FROM t FOR VERSION AS OF {version})" for version in versions]
        outcome = try_execute(connection, "SELECT " + ", ".join(counts[:2] if IS_CONTROL else counts))
        expect_running_nodes(cluster, "a statement of 30 past versions")
        expect_equal(outcome, "ok" if IS_CONTROL else "53200", "outcome of a statement of 30 past versions")
        expect_equal([connection.execute(f"SELECT {count}").fetchone()[0] for count in counts[:10]], list(range(1, 11)), "row counts of single versions")


run_case(check_past_versions)
