"""A write gets 40001 for a row version that another transaction both added and replaced, so that no snapshot ever had it.

Promise: T5 (40001 only if a later commit added or removed a row that the statement read or would read).
Expected: COMMIT succeeds, since no committed state has a row with val = 70. Actual: 40001. Nothing is lost.
Cause (inferred): validation evaluates the condition on all rows of the commit's new files, including those that it also deleted.
In the control, the intermediate value does not match the condition.
"""
import psycopg
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_commit() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as writer, cluster.connect() as other:
        writer.execute("CREATE TABLE a (id bigint PRIMARY KEY, val bigint); CREATE TABLE totals (total bigint); INSERT INTO a VALUES (9, 1), (10, 1)")
        writer.execute("BEGIN; INSERT INTO totals SELECT count(*) FROM a WHERE val % 97 = 70")
        with other.transaction():
            other.cursor().executemany("INSERT INTO a VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET val = a.val + excluded.val",
                                       [(10, 1), (9, 68 if IS_CONTROL else 69), (9, 5)])
        sqlstate = None
        try:
            writer.execute("COMMIT")
        except psycopg.Error as error:
            sqlstate = error.sqlstate
        expect_equal(sqlstate, None, "SQLSTATE of COMMIT")


run_case(check_commit)
