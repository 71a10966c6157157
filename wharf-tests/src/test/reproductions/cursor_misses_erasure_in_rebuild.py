"""A cursor returns a row that got another key in a rebuild of its table, and was then erased under that key.

Control: the rebuild keeps the key.
"""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_cursor() -> None:
    with Cluster(coordinators=1, workers=1) as cluster:
        reader, writer = cluster.connect(), cluster.connect()
        key = 42 if IS_CONTROL else 99
        writer.execute("CREATE TABLE parcels WITH (erase_key = 'customer_id') AS SELECT 42::bigint AS customer_id, 'Ann' AS recipient")
        reader.execute("DECLARE extract CURSOR WITH HOLD FOR TABLE parcels")
        writer.execute("CREATE TABLE rebuilt (LIKE parcels INCLUDING ALL)")
        writer.execute(f"INSERT INTO rebuilt SELECT {key}, recipient FROM parcels")
        writer.execute("BEGIN; DROP TABLE parcels; ALTER TABLE rebuilt RENAME TO parcels; COMMIT")
        writer.execute(f"ERASE FROM parcels WHERE customer_id = {key}")
        try:
            rows = reader.execute("FETCH ALL FROM extract").fetchall()
        except psycopg.errors.SnapshotTooOld:
            return
        expect_equal(rows, [], "erased rows that the fetch returned")


run_case(check_cursor)
