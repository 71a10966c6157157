"""A filter that compares with ALL elements of a cast array from a subquery with LIMIT fails with XX000."""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_quantified_array() -> None:
    limit = "" if IS_CONTROL else " ORDER BY id LIMIT 1"
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE t AS SELECT 1 AS id, ARRAY[5] AS numbers")
        try:
            outcome = connection.execute(
                f"SELECT id FROM t WHERE id < ALL ((SELECT numbers FROM t{limit})::bigint[])").fetchall()
        except psycopg.errors.InternalError_ as error:
            outcome = error.sqlstate
    expect_equal(outcome, [(1,)], "rows below all elements")


run_case(check_quantified_array)
