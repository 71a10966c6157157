"""After a restore, a purge reports `purged` although the adopted original still holds the erased rows."""
import pyarrow
import pyarrow.parquet

from _store_tools import create_directory, fetch_rows, run_wharf
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_purge_state() -> None:
    with create_directory() as directory:
        store, original = directory / "store", directory / "original.parquet"
        pyarrow.parquet.write_table(pyarrow.table({"customer_id": [42, 43], "recipient": ["Recipient A", "Recipient B"]}), original)
        with Cluster(f"--store={store}", coordinators=1, workers=1) as cluster:
            with cluster.connect() as connection:
                connection.execute("CREATE TABLE shipments (customer_id bigint, recipient text) WITH (erase_key = 'customer_id', auto_compaction = false)")
                connection.execute(f"ALTER TABLE shipments ADD FILES '{original}'")
                connection.execute("ERASE FROM shipments WHERE customer_id = 42")
            cluster.stop()
            if not IS_CONTROL:
                run_wharf("backup", "--store", store, "--to", directory / "backup", check=True)
                run_wharf("restore", "--from", directory / "backup", "--store", directory / "restored", "--erasures-from", store, check=True)
                store = directory / "restored"
            cluster.run_command("cluster", "start", "--directory", str(cluster.directory), f"--store={store}")
            with cluster.connect() as connection:
                connection.execute("OPTIMIZE shipments PURGE")
                connection.execute("VACUUM shipments")
                assert 42 in pyarrow.parquet.read_table(original)["customer_id"].to_pylist()
                expect_equal((fetch_rows(connection, "SELECT state FROM system.erasures"), fetch_rows(connection, "SELECT kind FROM system.residual_copies")),
                             ([("residual",)], [("adopted_file",)]), "batch states and residual copies while the original holds customer 42")


run_case(check_purge_state)
