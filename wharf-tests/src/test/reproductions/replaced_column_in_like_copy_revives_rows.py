"""After a LIKE rebuild, replacing a column by ADD, DROP and RENAME lets a rewritten file revive deleted rows.

Promise: docs/guarantees.md "Loaded files".
Expected: ADD FILES refuses or skips the rewrite, which has all columns. Actual: the deleted rows return.
Cause: only ADD COLUMN takes the inherited digest id of a name. RENAME COLUMN to that name keeps the new field's id.
Control: no rebuild.
"""
from _files import try_statement, write_parquet
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_rewrite() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        columns = {"id": list(range(10)), "note": [f"note {index}" for index in range(10)]}
        original = write_parquet(cluster.directory / "lake/t/a.parquet", columns)
        connection.execute(f"CREATE TABLE t (id bigint, note text); ALTER TABLE t ADD FILES '{original}'")
        if not IS_CONTROL:
            connection.execute("CREATE TABLE rebuilt (LIKE t); INSERT INTO rebuilt TABLE t")
            connection.execute("DROP TABLE t; ALTER TABLE rebuilt RENAME TO t")
        for statement in ("ALTER TABLE t ADD COLUMN new_note text", "UPDATE t SET new_note = note", "ALTER TABLE t DROP COLUMN note",
                          "ALTER TABLE t RENAME new_note TO note", "DELETE FROM t"):
            connection.execute(statement)
        rewrite = write_parquet(cluster.directory / "lake/t/b.parquet", columns, compression="gzip")
        print("accepted:", try_statement(connection, f"ALTER TABLE t ADD FILES '{rewrite}'"))
        expect_equal(connection.execute("SELECT count(*) FROM t").fetchone()[0], 0, "row count after the rewrite")


run_case(check_rewrite)
