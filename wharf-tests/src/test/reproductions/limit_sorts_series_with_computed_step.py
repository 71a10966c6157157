"""A LIMIT produces all of a series with a computed step that a subquery filters, and so reaches a later division by zero.

Control: the step is a literal.
"""
from _guards import try_execute
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_limit() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE used AS SELECT id FROM generate_series(1, 40) id")
        query = (f"SELECT n FROM generate_series(1, 20000000, {'1' if IS_CONTROL else '(SELECT min(id) FROM used)'}) n"
                 " WHERE n NOT IN (SELECT id FROM used) AND 1 / (n - 7777777) = 0 LIMIT 1")
        expect_equal(try_execute(connection, query), "ok", "outcome of the LIMIT")


run_case(check_limit)
