"""ADD FILES adds a file that another engine rewrote, and skips a path with new content. See docs/guarantees.md."""
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_changed_files() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        ids_by_table = {}
        for table, name, ids in [("rewritten", "a" if IS_CONTROL else "b", [1, 2]), ("overwritten", "b" if IS_CONTROL else "a", [3])]:
            directory = cluster.directory / table
            directory.mkdir()
            add_files = f"ALTER TABLE {table} ADD FILES '{directory}/'"
            pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2]}), directory / "a.parquet")
            for statement in [f"CREATE TABLE {table} (id bigint)", add_files, f"OPTIMIZE {table}"]:
                connection.execute(statement)
            pyarrow.parquet.write_table(pyarrow.table({"id": ids}), directory / f"{name}.parquet", compression="zstd")
            connection.execute(add_files)
            ids_by_table[table] = [row[0] for row in connection.execute(f"SELECT id FROM {table} ORDER BY id")]
        expect_equal(ids_by_table, {"rewritten": [1, 2], "overwritten": [1, 2, 3]}, "ids after ADD FILES")


run_case(check_changed_files)
