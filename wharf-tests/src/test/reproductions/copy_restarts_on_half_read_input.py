"""COPY FROM STDIN has all its rows or none if a worker is lost, with the output of a row policy's subquery, while the client sends them."""
import signal
import time

import psycopg

from harness import IS_CONTROL, Cluster, Violation, run_case

CUSTOMER_COUNT, HALF_ROW_COUNT = 600_000, 200_000


def format_rows(first_id: int) -> str:
    return "".join(f"{row_id:09},C{row_id % CUSTOMER_COUNT + 1:020}\n" for row_id in range(first_id, first_id + HALF_ROW_COUNT))


def check_copy() -> None:
    with Cluster(coordinators=1, workers=3) as cluster:
        owner = cluster.connect()
        owner.execute("CREATE TABLE assignments WITH (target_file_rows = 50000) AS SELECT 'C' || lpad(g::text, 20, '0') AS customer, 'loader'::text AS user_name, "
                      f"date '2026-01-01' AS assigned_on FROM generate_series(1, {CUSTOMER_COUNT}) g")
        owner.execute("CREATE TABLE shipments (id bigint, customer text)")
        owner.execute("CREATE USER loader")
        owner.execute("GRANT SELECT, INSERT ON shipments, assignments TO loader")
        owner.execute("ALTER TABLE shipments ENABLE ROW LEVEL SECURITY")
        owner.execute("CREATE POLICY own_customers ON shipments USING (customer IN (SELECT customer FROM (SELECT DISTINCT ON (customer) customer, user_name "
                      "FROM assignments ORDER BY customer, assigned_on DESC) latest WHERE user_name = current_user))")
        cursor = cluster.connect(user="loader").cursor()
        try:
            with cursor.copy("COPY shipments FROM STDIN (FORMAT csv)") as copy:
                copy.write(format_rows(0))
                time.sleep(8)
                if not IS_CONTROL:
                    cluster.signal_node("worker-1", signal.SIGKILL)
                time.sleep(8)
                copy.write(format_rows(HALF_ROW_COUNT))
            outcome, expected = f"COPY {cursor.rowcount}", 2 * HALF_ROW_COUNT
        except psycopg.Error as error:
            outcome, expected = f"{error.sqlstate} ({error})", 0
        row_count, first_id = owner.execute("SELECT count(*), min(id) FROM shipments").fetchone()
        print(outcome)
        if row_count != expected:
            raise Violation(f"after {outcome}: expected {expected} rows, got {row_count}, from id {first_id}")


run_case(check_copy)
