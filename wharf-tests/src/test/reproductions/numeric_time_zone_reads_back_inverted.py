"""After SET TIME ZONE <number>, current_setting('TimeZone') names the opposite offset."""
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_time_zone() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        connection.execute("SET TIME ZONE " + ("'UTC+8'" if IS_CONTROL else "-8"))
        query = "SELECT (timestamptz '2024-01-01 00:00+00' AT TIME ZONE current_setting('TimeZone'))::text"
        expect_equal(connection.execute(query).fetchone()[0], "2023-12-31 16:00:00", "local time")


run_case(check_time_zone)
