"""A query that joins the rows of a writing WITH to a table conflicts with a change of any row of that table, not only of the joined keys.

Control: the query also has the key as a constant filter.
"""
from _wire import get_sqlstate
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_commit() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection, cluster.connect() as other:
        connection.execute("CREATE TABLE customers AS SELECT id AS customer_id, 'n' || id AS name FROM generate_series(1, 300000) id")
        connection.execute("CREATE TABLE orders (id integer, customer_id integer)")
        connection.execute("BEGIN")
        connection.execute("WITH i AS (INSERT INTO orders VALUES (7, 1) RETURNING *) SELECT * FROM i JOIN customers c USING (customer_id)"
                           + (" WHERE c.customer_id = 1" if IS_CONTROL else ""))
        other.execute("UPDATE customers SET name = 'new' WHERE customer_id = 50")
        expect_equal(get_sqlstate(connection, "COMMIT"), None, "SQLSTATE of COMMIT beside an UPDATE of another key")


run_case(check_commit)
