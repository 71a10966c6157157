"""A conversion to `time(p)` silently turns 24:00:00 into 00:00:00, so INSERT ... SELECT, UPDATE and MERGE store another value."""
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_closing_times() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        for statement in (
            f"CREATE TABLE staged (hub_id integer, closes {'time(0)' if IS_CONTROL else 'time'})",
            "INSERT INTO staged VALUES (1, '24:00'), (2, '24:00'), (3, '24:00')",
            "CREATE TABLE hubs (hub_id integer, closes time(0))",
            "INSERT INTO hubs VALUES (2, '18:00'), (3, '18:00')",
            "INSERT INTO hubs SELECT * FROM staged WHERE hub_id = 1",
            "UPDATE hubs t SET closes = s.closes FROM staged s WHERE s.hub_id = t.hub_id AND t.hub_id = 2",
            "MERGE INTO hubs t USING staged s ON s.hub_id = t.hub_id WHEN MATCHED AND t.hub_id = 3 THEN UPDATE SET closes = s.closes",
        ):
            connection.execute(statement)
        rows = connection.execute("SELECT closes::text, closes > '22:00' FROM hubs ORDER BY hub_id").fetchall()
        expect_equal(rows, [("24:00:00", True)] * 3, "closing times after INSERT, UPDATE and MERGE")


run_case(check_closing_times)
