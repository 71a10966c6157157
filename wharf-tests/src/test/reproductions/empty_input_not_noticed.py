"""A skewed join ran beside an input that was empty only after a join or HAVING, or if the plan read a materialized view."""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case

QUERY = """SELECT count(m) FROM ({}) e
    JOIN (SELECT a.id % 1000 AS id, max(a.id # b.id) AS m FROM skewed a JOIN skewed b USING (k) GROUP BY 1) s USING (id)"""
SCAN_FILTER = "note LIKE '%absent%'" if IS_CONTROL else "true"
EMPTY_INPUTS = {
    "join": f"SELECT t.id FROM t JOIN (SELECT md5(note) AS note FROM t WHERE {SCAN_FILTER}) hashed USING (note)",
    "having": f"SELECT id FROM t WHERE {SCAN_FILTER} GROUP BY id HAVING count(*) > 1",
}
VIEW_QUERY = "SELECT g, count(*) AS n FROM notes WHERE note LIKE '%a%' GROUP BY g"
QUERIES = {name: QUERY.format(empty_input) for name, empty_input in EMPTY_INPUTS.items()}
QUERIES["view"] = QUERY.format("SELECT id FROM t WHERE note LIKE '%absent%'") + f" JOIN ({VIEW_QUERY}) r ON g = m % 10 AND n > m"


def check_empty_inputs() -> None:
    timed_out_cases = []
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE skewed AS SELECT id, CASE WHEN id % 3 = 0 THEN id ELSE 0 END AS k FROM generate_series(1, 900000) id")
        connection.execute("CREATE TABLE t AS SELECT id, md5(id::text) AS note FROM generate_series(1, 100) id")
        connection.execute("CREATE TABLE notes AS SELECT id % 10 AS g, md5(id::text) AS note FROM generate_series(1, 1100000) id")
        connection.execute(f"CREATE MATERIALIZED VIEW note_counts AS {VIEW_QUERY}")
        connection.execute("REFRESH MATERIALIZED VIEW note_counts")
        connection.execute(f"SET wharf.result_cache = {'off' if IS_CONTROL else 'on'}")
        connection.execute("SET statement_timeout = '8s'")
        for name, query in QUERIES.items():
            try:
                expect_equal(connection.execute(query).fetchone(), (0,), "row count")
            except psycopg.errors.QueryCanceled:
                timed_out_cases.append(name)
    expect_equal(timed_out_cases, [], "cases that time out")


run_case(check_empty_inputs)
