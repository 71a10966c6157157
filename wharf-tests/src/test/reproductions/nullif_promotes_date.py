"""NULLIF of a date and a timestamp is a timestamp, but a date in PostgreSQL.

Stored views record that type, so it cannot change without a migration.
"""
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_result_type() -> None:
    other_type = "date" if IS_CONTROL else "timestamp"
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        rows = connection.execute(f"SELECT nullif(date '2024-01-01', {other_type} '2024-01-02')::text").fetchall()
    expect_equal(rows, [("2024-01-01",)], "text of NULLIF of a date")


run_case(check_result_type)
