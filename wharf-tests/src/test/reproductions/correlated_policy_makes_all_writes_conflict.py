"""Under a policy with a small correlated EXISTS, the writers of different rows must both commit.

Control: the condition's column is the unique key.
"""
from _wire import get_sqlstate, run_statements
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_commit() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as administrator:
        run_statements(administrator, "CREATE USER analyst", f"CREATE TABLE items (id int {'PRIMARY KEY' if IS_CONTROL else ''}, level int, amount int)",
                       "INSERT INTO items VALUES (1, 1, 0), (2, 9, 0)", "CREATE TABLE clearances AS SELECT 5 AS max_level",
                       "GRANT ALL ON items, clearances TO analyst", "ALTER TABLE items ENABLE ROW LEVEL SECURITY",
                       "CREATE POLICY cleared ON items USING (EXISTS (SELECT FROM clearances WHERE level <= max_level))")
        analyst = cluster.connect(user="analyst")
        run_statements(analyst, "BEGIN", "DELETE FROM items WHERE id = 1")
        administrator.execute("UPDATE items SET amount = 1 WHERE id = 2")
        expect_equal(get_sqlstate(analyst, "COMMIT"), None, "SQLSTATE of COMMIT beside an UPDATE of another row")


run_case(check_commit)
