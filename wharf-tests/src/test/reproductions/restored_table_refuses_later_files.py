"""A dropped table that is restored to a version refuses a file that it adopted only after that version."""
import psycopg
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_restore() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        for index in 1, 2:
            pyarrow.parquet.write_table(pyarrow.table({"id": [index]}), cluster.directory / f"{index}.parquet")
        add_file = f"ALTER TABLE t ADD FILES '{cluster.directory}/%d.parquet'"
        connection.execute("CREATE TABLE t (id bigint);" + add_file % 1)
        version = connection.execute("SELECT max(sequence) FROM system.commits").fetchone()[0]
        for statement in [*([] if IS_CONTROL else [add_file % 2]), "DROP TABLE t", f"RESTORE TABLE t TO VERSION AS OF {version}"]:
            connection.execute(statement)
        try:
            connection.execute(add_file % 2)
            result = connection.execute("SELECT id FROM t ORDER BY 1").fetchall()
        except psycopg.Error as error:
            result = error.sqlstate
        expect_equal(result, [(1,), (2,)], "rows after ADD FILES")


run_case(check_restore)
