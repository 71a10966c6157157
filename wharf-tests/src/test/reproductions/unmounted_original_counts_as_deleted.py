"""A batch is `purged` beside an adopted original whose directory was absent for a while. See docs/guarantees.md."""
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_unmounted_original() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        directory = cluster.directory / "lake"
        directory.mkdir()
        pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2, 3]}), directory / "a.parquet")
        for statement in ["CREATE TABLE t (id bigint) WITH (erase_key = 'id')", f"ALTER TABLE t ADD FILES '{directory}/'",
                          "ERASE FROM t WHERE id = 2", "OPTIMIZE t PURGE", "VACUUM t"]:
            connection.execute(statement)
        if not IS_CONTROL:
            # An unmounted volume leaves an empty directory.
            directory.rename(cluster.directory / "volume")
            directory.mkdir()
            connection.execute("VACUUM t")
            (cluster.directory / "volume").replace(directory)
        connection.execute("VACUUM t")
        expect_equal(connection.execute("SELECT state FROM system.erasures").fetchone()[0], "residual", "state beside the original")


run_case(check_unmounted_original)
