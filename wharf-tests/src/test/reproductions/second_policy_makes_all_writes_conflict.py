"""A second permissive policy beside one with `column IN (SELECT ...)` makes the writers of different rows conflict.

Control: without the second policy.
"""
from _wire import get_sqlstate, run_statements
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_commits() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster:
        administrator = cluster.connect()
        run_statements(administrator, "CREATE USER north", "CREATE USER south",
                       "CREATE TABLE shipments (id int, region text, creator text, status text)",
                       "INSERT INTO shipments VALUES (1, 'n', 'etl', 'CREATED'), (2, 's', 'etl', 'CREATED')",
                       "CREATE TABLE analyst_regions (login text, region text)",
                       "INSERT INTO analyst_regions VALUES ('north', 'n'), ('south', 's')",
                       "GRANT ALL ON shipments, analyst_regions TO north, south", "ALTER TABLE shipments ENABLE ROW LEVEL SECURITY",
                       "CREATE POLICY own_regions ON shipments USING (region IN (SELECT region FROM analyst_regions WHERE login = current_user))")
        if not IS_CONTROL:
            administrator.execute("CREATE POLICY own_rows ON shipments USING (creator = current_user)")
        north = cluster.connect(user="north")
        run_statements(north, "BEGIN", "UPDATE shipments SET status = 'DELIVERED' WHERE id = 1")
        cluster.connect(user="south").execute("UPDATE shipments SET status = 'DELIVERED' WHERE id = 2")
        expect_equal(get_sqlstate(north, "COMMIT"), None, "SQLSTATE of COMMIT beside an UPDATE of another row")


run_case(check_commits)
