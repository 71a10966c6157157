"""ADD FILES doubles rows that reached a swapped-back table through a third table."""
import psycopg
import pyarrow
import pyarrow.parquet

from harness import Cluster, expect_equal, run_case


def check_indirect_copy() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        path = cluster.directory / "a.parquet"
        pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2, 3]}), path)
        add_files = f"ALTER TABLE t ADD FILES '{path}'"
        for statement in ["CREATE TABLE t (id bigint)", "ALTER TABLE t RENAME TO standby", "CREATE TABLE t (id bigint)", add_files,
                          "CREATE TABLE staging AS SELECT * FROM t WHERE id > 1", "INSERT INTO standby TABLE staging",
                          "BEGIN; DROP TABLE t; ALTER TABLE standby RENAME TO t; COMMIT"]:
            connection.execute(statement)
        try:
            connection.execute(add_files)
        except psycopg.errors.ObjectNotInPrerequisiteState:
            pass
        expect_equal(connection.execute("SELECT count(*) FROM t").fetchone()[0], 2, "rows after an indirect copy")


run_case(check_indirect_copy)
