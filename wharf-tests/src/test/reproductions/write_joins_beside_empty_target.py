"""A DELETE computes a huge join although no row of its target matches.

EmptyInputGuard skips statements with a target, since its scan would widen their read set.
"""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case

STATEMENT = """DELETE FROM target t USING (
    SELECT a.id % 1000 AS id, max(a.id # b.id) AS m FROM events a JOIN events b USING (k) GROUP BY 1) s
    WHERE t.id = s.id AND t.note LIKE '%absent%'"""


def check_empty_target() -> None:
    key = "id" if IS_CONTROL else "id % 2"
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        connection.execute(f"CREATE TABLE events AS SELECT id, {key} AS k FROM generate_series(1, 900000) id")
        connection.execute("CREATE TABLE target AS SELECT id, md5(id::text) AS note FROM generate_series(1, 100000) id")
        connection.execute("SET statement_timeout = '10s'")
        try:
            outcome = connection.execute(STATEMENT).rowcount
        except psycopg.errors.QueryCanceled:
            outcome = "timeout"
    expect_equal(outcome, 0, "deleted rows of an empty target")


run_case(check_empty_target)
