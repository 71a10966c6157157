"""A write whose source joins a large table to itself commits beside writers of other rows of its target.

Control: the source joins an equal copy of the table instead.
"""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_disjoint_writers() -> None:
    other_table = "staging_copy" if IS_CONTROL else "staging"
    duplicates = f"SELECT DISTINCT a.customer FROM staging a JOIN {other_table} b ON a.reference = b.reference AND a.id < b.id"
    statements = [
        f"UPDATE customers SET flag = 1 WHERE id IN ({duplicates})",
        f"MERGE INTO customers c USING ({duplicates}) d ON c.id = d.customer WHEN MATCHED THEN UPDATE SET flag = 2",
        f"DELETE FROM customers c USING ({duplicates}) d WHERE c.id = d.customer",
    ]
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as first, cluster.connect() as second:
        first.execute("CREATE TABLE customers AS SELECT i AS id, 0 AS flag FROM generate_series(1, 1000) i")
        first.execute("""CREATE TABLE staging AS SELECT i AS id, i % 500 + 1 AS customer, 'r' || i % 10000 AS reference
                         FROM generate_series(1, 20000) i""")
        first.execute("CREATE TABLE staging_copy AS SELECT * FROM staging")
        outcomes = []
        for statement in statements:
            for concurrent_write in ("UPDATE customers SET flag = flag + 1 WHERE id = 999",
                                     "INSERT INTO customers VALUES (5000, 0)"):
                first.execute("BEGIN")
                first.execute(statement)
                second.execute(concurrent_write)
                try:
                    first.execute("COMMIT")
                    outcomes.append("committed")
                except psycopg.errors.SerializationFailure as error:
                    outcomes.append(error.sqlstate)
        expect_equal(outcomes, ["committed"] * 6, "outcomes beside writers of other rows")


run_case(check_disjoint_writers)
