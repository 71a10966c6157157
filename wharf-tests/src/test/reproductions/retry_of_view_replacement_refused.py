"""The identical retry of a keyed transaction that reads a view and then gives it another source fails with 55000.

Expected: the commit discards the retry. Actual: 55000 "different statements". Nothing is applied twice.
Cause: WriteIntents.computeContextDigest hashes the names behind a view, and the retry finds the view that replaced it.
The control keeps the view's source.
"""
import psycopg
from harness import IS_CONTROL, Cluster, expect_equal, run_case

JOB = ("BEGIN; SET LOCAL wharf.idempotency_key = 'job'; INSERT INTO t SELECT id FROM feed; "
       f"CREATE OR REPLACE VIEW feed AS SELECT id FROM {'a' if IS_CONTROL else 'b'}; COMMIT")


def check_retry() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE t (id int); CREATE TABLE a (id int); CREATE TABLE b (id int); CREATE VIEW feed AS SELECT id FROM a")
        connection.execute(JOB)
        sqlstate = None
        try:
            cluster.connect().execute(JOB)
        except psycopg.errors.ObjectNotInPrerequisiteState as error:
            sqlstate = error.sqlstate
        expect_equal(sqlstate, None, "the SQLSTATE of an identical retry")


run_case(check_retry)
