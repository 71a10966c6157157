"""A skewed join beside an empty input is skipped only until the rollup cache holds that input."""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case

QUERY = """SELECT count(m), sum(n) FROM (SELECT g AS id, count(*) AS n FROM t WHERE note LIKE '%absent%' GROUP BY g) e
    JOIN (SELECT a.id % 1000 AS id, max(a.id # b.id) AS m FROM skewed a JOIN skewed b USING (k) GROUP BY 1) s USING (id)"""


def check_repeated_query() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE skewed AS SELECT id, CASE WHEN id % 3 = 0 THEN id ELSE 0 END AS k FROM generate_series(1, 900000) id")
        connection.execute("CREATE TABLE t AS SELECT id, id % 10 AS g, md5(id::text) AS note FROM generate_series(1, 1100000) id")
        connection.execute(f"SET statement_timeout = '10s'; SET wharf.result_cache = {'off' if IS_CONTROL else 'on'}")
        try:
            outcome = [connection.execute(QUERY).fetchone() for _ in range(3)]
        except psycopg.errors.QueryCanceled:
            outcome = "timeout"
    expect_equal(outcome, [(0, None)] * 3, "results of a repeated query")


run_case(check_repeated_query)
