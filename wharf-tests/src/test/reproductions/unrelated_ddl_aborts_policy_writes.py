"""DDL that cannot change a row policy's result aborts the writes under that policy with 40001.

Control: without the concurrent DDL.
"""
from _wire import get_sqlstate, run_statements
from harness import IS_CONTROL, Cluster, expect_equal, run_case

CASES = [
    ("team IN (SELECT rolname FROM pg_roles WHERE pg_has_role(oid, 'member'))", "CREATE USER unrelated_user"),
    ("has_table_privilege('public.markers', 'select')", "CREATE TABLE unrelated_table (id int)"),
]


def check_commits() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster:
        administrator = cluster.connect()
        run_statements(administrator, "CREATE ROLE north", "CREATE USER analyst IN ROLE north",
                       "ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO north", "CREATE TABLE markers (id int)",
                       "CREATE TABLE items (id int PRIMARY KEY, team text, amount int)", "INSERT INTO items VALUES (1, 'north', 0)",
                       "ALTER TABLE items ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON items USING (true)")
        states = []
        for condition, definition in CASES:
            administrator.execute(f"ALTER POLICY own ON items USING ({condition})")
            with cluster.connect(user="analyst") as analyst:
                run_statements(analyst, "BEGIN", "UPDATE items SET amount = amount + 1 WHERE id = 1")
                if not IS_CONTROL:
                    administrator.execute(definition)
                states.append(get_sqlstate(analyst, "COMMIT"))
        expect_equal(states, [None, None], "SQLSTATEs of COMMIT beside unrelated DDL")


run_case(check_commits)
