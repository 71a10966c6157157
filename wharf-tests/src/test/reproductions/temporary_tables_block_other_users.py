"""The dropped temporary tables of one user fill a limit that refuses the temporary tables of all users.

Control: that user creates only 500 tables.
"""
import psycopg
from harness import IS_CONTROL, Cluster, expect_equal, run_case

TABLES_PER_ROUND, MAX_ROUND_COUNT = 500, 40
# Long names reach the limit with a third of the tables.
NAME_PREFIX = "t" * 1000


def find_sqlstate(connection: psycopg.Connection, statement: str) -> str | None:
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def check_other_user() -> None:
    with Cluster(coordinators=1, workers=1, heap="256m") as cluster, cluster.connect() as connection:
        connection.execute("CREATE USER job PASSWORD 'secret'")
        names = [f"{NAME_PREFIX}{index}" for index in range(TABLES_PER_ROUND)]
        with cluster.connect(user="job", password="secret") as job:
            for _ in range(1 if IS_CONTROL else MAX_ROUND_COUNT):
                sqlstate = find_sqlstate(job, ";".join(f"CREATE TEMP TABLE {name} (id int)" for name in names))
                if sqlstate:
                    break
                job.execute(f"DROP TABLE {', '.join(names)}")
        expect_equal(sqlstate, None if IS_CONTROL else "54000", "SQLSTATE of the user who dropped the tables")
        expect_equal(find_sqlstate(connection, "CREATE TEMP TABLE t (id int)"), None, "SQLSTATE of another user")


run_case(check_other_user)
