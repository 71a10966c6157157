"""A LIMIT over a large series produces and sorts all of it, if a subquery filters it or VALUES supplies its rows.

Control: a constant filter, and one row of VALUES.
"""
import psycopg
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_limits() -> None:
    with Cluster(coordinators=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE used AS SELECT id FROM generate_series(1, 40) id")
        connection.execute("SET statement_timeout = '5s'")
        results = []
        for query in (f"SELECT n FROM generate_series(1, 2147483647) n WHERE {'n > 40' if IS_CONTROL else 'n NOT IN (SELECT id FROM used)'} LIMIT 1",
                      f"SELECT generate_series(1, 1000000000), x FROM (VALUES (1){'' if IS_CONTROL else ', (2)'}) v(x) LIMIT 1"):
            try:
                results.append(len(connection.execute(query).fetchall()))
            except psycopg.Error as error:
                results.append(error.sqlstate)
        expect_equal(results, [1, 1], "row counts")


run_case(check_limits)
