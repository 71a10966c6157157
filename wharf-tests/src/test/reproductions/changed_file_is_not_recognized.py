"""ADD FILES must not add a file that another engine rewrote. It fails with 55000 until `copied_files` decides."""
import psycopg
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_rewritten_file() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        directory = cluster.directory / "lake"
        directory.mkdir()
        add_files = f"ALTER TABLE t ADD FILES '{directory}/'"
        pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2]}), directory / "a.parquet")
        for statement in ["CREATE TABLE t (id bigint)", add_files, "OPTIMIZE t"]:
            connection.execute(statement)
        if not IS_CONTROL:
            pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2]}), directory / "b.parquet", compression="zstd")
        try:
            connection.execute(add_files)
        except psycopg.errors.ObjectNotInPrerequisiteState:
            if IS_CONTROL:
                raise
            connection.execute(add_files + " WITH (copied_files = 'skip')")
            connection.execute(add_files)
        expect_equal([row[0] for row in connection.execute("SELECT id FROM t ORDER BY id")], [1, 2], "ids after ADD FILES")


run_case(check_rewritten_file)
