"""One user's purge fails another's older transaction, which has read nothing of the erased table.

The purge deletes the files of a rolled-back write, and so refuses all writes of that table from as old a snapshot. Control: no purge runs.
"""
from _wire import get_sqlstate
from harness import IS_CONTROL, Cluster, expect_equal, run_case

INSERT = "INSERT INTO other SELECT generate_series(1, 100000)"


def check_transaction() -> None:
    with Cluster(coordinators=1, workers=1) as cluster:
        eraser, writer = cluster.connect(), cluster.connect()
        eraser.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 3) AS id")
        writer.execute("CREATE TABLE other (id integer)")
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE other")
        for statement in ("BEGIN", INSERT, "ROLLBACK", "ERASE FROM t WHERE id = 1"):
            eraser.execute(statement)
        if not IS_CONTROL:
            eraser.execute("OPTIMIZE t PURGE")
            eraser.execute("VACUUM t")
        expect_equal(get_sqlstate(writer, f"{INSERT}; COMMIT"), None, "SQLSTATE of the older transaction")


run_case(check_transaction)
