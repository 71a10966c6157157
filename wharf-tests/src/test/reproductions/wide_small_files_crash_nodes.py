"""One scan of all columns of a wide table in small files ends its worker, and then the coordinator that takes over.

Control: the scan reads two columns.
"""
from _guards import expect_running_nodes, try_execute
from harness import IS_CONTROL, Cluster, expect_equal, run_case

COLUMNS = ", ".join(f"(id % 10)::float8 AS c{index}" for index in range(300))


def check_scan() -> None:
    with Cluster(coordinators=1, workers=1, heap="256m") as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE wide WITH (auto_compaction = false, target_file_rows = 2000)"
                           f" AS SELECT id, {COLUMNS} FROM generate_series(1, 120000) id")
        outcome = try_execute(connection, f"SELECT {'c0' if IS_CONTROL else '*'} FROM wide WHERE id % 9000 = 1")
        expect_running_nodes(cluster, "a scan of 300 columns")
        expect_equal(outcome, "ok", "outcome of the scan")


run_case(check_scan)
