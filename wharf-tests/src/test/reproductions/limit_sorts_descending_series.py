"""A LIMIT must stop a descending series that a subquery filters, before it reaches a later division by zero.

Control: the series ascends.
"""
from _guards import try_execute
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_limit() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE used AS SELECT id FROM generate_series(1, 40) id")
        query = (f"SELECT n FROM generate_series({'1, 20000000' if IS_CONTROL else '20000000, 1, -1'}) n"
                 " WHERE n NOT IN (SELECT id FROM used) AND 1 / (n - 7777777) = 0 LIMIT 1")
        expect_equal(try_execute(connection, query), "ok", "outcome of the LIMIT")


run_case(check_limit)
