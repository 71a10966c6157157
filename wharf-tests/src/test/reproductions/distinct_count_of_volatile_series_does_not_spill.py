"""A large count(DISTINCT) beside array_agg fails with 53200 over a series with a volatile function, because one task must read it in order.

Control: the series has no volatile function.
"""
from _wire import get_sqlstate
from harness import IS_CONTROL, Cluster, expect_equal, run_case

QUERY = f"""SELECT count(DISTINCT token), array_agg(n) FILTER (WHERE n = 1)
    FROM (SELECT n, {'md5(n::text)' if IS_CONTROL else 'gen_random_uuid()::text'} AS token FROM generate_series(1, 1000000) n) tokens"""


def check_count() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        connection.execute("CREATE USER analyst; ALTER USER analyst SET wharf.max_memory = '16MB'")
        with cluster.connect(user="analyst") as limited:
            expect_equal(get_sqlstate(limited, QUERY), None, "SQLSTATE of the count")


run_case(check_count)
