"""The loss of the log's last entries goes unnoticed."""
from _store_tools import fetch_rows_or_error, run_wharf
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_lost_tail() -> None:
    with Cluster(coordinators=2, workers=1) as cluster:
        store = cluster.directory / "store"
        with cluster.connect() as connection:
            connection.execute("CREATE TABLE t (id int, customer_id int) WITH (erase_key = 'customer_id', auto_compaction = false)")
            connection.execute("INSERT INTO t VALUES (1, 42), (2, 43)")
            entry_count = len(list((store / "log").glob("*-*/*")))
            connection.execute("ERASE FROM t WHERE customer_id = 42")
            connection.execute("INSERT INTO t VALUES (3, 44)")
        cluster.stop()
        if not IS_CONTROL:
            for entry in sorted((store / "log").glob("*-*/*"))[entry_count:]:
                entry.unlink()
        if run_wharf("verify", "--store", store).returncode == 3:
            return
        if run_wharf("cluster", "start", "--directory", cluster.directory).returncode:
            return
        with cluster.connect() as connection:
            rows = fetch_rows_or_error(connection, "SELECT * FROM t ORDER BY 1")
            if not isinstance(rows, str):
                expect_equal(rows, [(2, 43), (3, 44)], "rows after the restart")


run_case(check_lost_tail)
