"""Two expressions are evaluated the wrong number of times."""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_evaluation_counts() -> None:
    with Cluster(coordinators=1) as cluster:
        connection = cluster.connect()
        second_argument = "n" if IS_CONTROL else "random()"
        is_independent = connection.execute(
            f"SELECT corr(random(), {second_argument}) < 0.5 FROM generate_series(1, 1000) AS g(n)").fetchone()[0]
        connection.execute("CREATE TABLE target AS SELECT n AS k, 0 AS a, 0 AS b FROM generate_series(1, 2) AS g(n)")
        connection.execute("CREATE TABLE lookup AS SELECT n AS k, n AS w FROM generate_series(1, 2) AS g(n)")
        if not IS_CONTROL:
            connection.execute("INSERT INTO lookup VALUES (1, 5)")
        try:
            outcome = connection.execute(
                "MERGE INTO target t USING (VALUES (1), (2)) AS s(k) ON t.k = s.k WHEN MATCHED AND s.k = 2 "
                "THEN UPDATE SET (a, b) = (SELECT w, w FROM lookup l WHERE l.k = s.k)").statusmessage
        except psycopg.errors.CardinalityViolation as error:
            outcome = error.sqlstate
        expect_equal((is_independent, outcome), (True, "MERGE 1"), "independent arguments, and the MERGE")


run_case(check_evaluation_counts)
