"""A join of two tables with a skewed key is computed although the other input of its consumer is empty.

EmptyInputGuard relies on an estimate that assumes uniform keys.
"""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case

QUERY = """SELECT max(s.m) FROM target t JOIN (
    SELECT a.id % 1000 AS id, max(a.id # b.id) AS m FROM events a JOIN other_events b USING (k) GROUP BY 1) s USING (id)
    WHERE t.note LIKE '%absent%'"""


def check_empty_input() -> None:
    key = "id" if IS_CONTROL else "CASE WHEN id % 3 = 0 THEN id ELSE 0 END"
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        for table in ("events", "other_events"):
            connection.execute(f"CREATE TABLE {table} AS SELECT id, {key} AS k FROM generate_series(1, 900000) id")
        connection.execute("CREATE TABLE target AS SELECT id, md5(id::text) AS note FROM generate_series(1, 100000) id")
        connection.execute("SET statement_timeout = '10s'")
        try:
            outcome = connection.execute(QUERY).fetchall()
        except psycopg.errors.QueryCanceled:
            outcome = "timeout"
    expect_equal(outcome, [(None,)], "result beside an empty input")


run_case(check_empty_input)
