"""A large count(DISTINCT) under ROLLUP must spill, instead of holding the whole set of the total in one task.

Control: the same rows come from a UNION ALL of two aggregations.
"""
from _wire import get_sqlstate
from harness import IS_CONTROL, Cluster, expect_equal, run_case

CALLS = "count(DISTINCT shipped_at), sum(region) FROM shipments"
QUERY = f"SELECT region, {CALLS} GROUP BY region UNION ALL SELECT NULL, {CALLS}" if IS_CONTROL else f"SELECT region, {CALLS} GROUP BY ROLLUP (region)"


def check_counts() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE shipments AS SELECT i % 4 AS region, timestamp '2020-01-01' + i * interval '1 second' AS shipped_at FROM generate_series(1, 3000000) i")
        connection.execute("CREATE USER analyst; GRANT SELECT ON shipments TO analyst; ALTER USER analyst SET wharf.max_memory = '16MB'")
        with cluster.connect(user="analyst") as limited:
            expect_equal(get_sqlstate(limited, QUERY), None, "SQLSTATE of the counts")


run_case(check_counts)
