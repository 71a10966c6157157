"""`backup --update` reports success for a backup that cannot be restored, although the source is intact."""
import os

from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_update() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        store, backup, restored = (cluster.directory / name for name in ("store", "backup", "restored"))
        connection.execute("CREATE TABLE shipments WITH (auto_compaction = false) AS SELECT id FROM generate_series(1, 1000) id")
        cluster.run_command("backup", "--store", str(store), "--to", str(backup))
        if not IS_CONTROL:
            os.truncate(next(backup.rglob("*.parquet")), 0)
        connection.execute("CREATE TABLE other AS SELECT 1 AS id")
        if cluster.run_command("backup", "--store", str(store), "--to", str(backup), "--update", check=IS_CONTROL).returncode:
            return
        result = cluster.run_command("restore", "--from", str(backup), "--store", str(restored), check=False)
        expect_equal(result.returncode, 0, f"exit code of the restore ({result.stderr.strip()[:120]})")


run_case(check_update)
