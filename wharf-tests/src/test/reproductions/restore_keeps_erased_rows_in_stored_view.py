"""`restore --erasures-from` revives a customer in a stored view whose REFRESH after the backup removed the archived row.

Control: the REFRESH precedes the backup.
"""
from _restore import ROWS, revives_customer
from harness import IS_CONTROL, expect_equal, run_case

REFRESH = "REFRESH MATERIALIZED VIEW ranked"
BEFORE = [f"CREATE TABLE orders AS SELECT * FROM {ROWS}", "CREATE TABLE archive (id bigint, customer_id bigint) WITH (erase_key = 'customer_id')",
          "CREATE MATERIALIZED VIEW ranked AS SELECT *, row_number() OVER (ORDER BY id) FROM orders",
          "INSERT INTO archive TABLE orders", "DELETE FROM orders", *([REFRESH] if IS_CONTROL else [])]
AFTER = [REFRESH, "ERASE FROM archive WHERE customer_id = 2"]

run_case(lambda: expect_equal(revives_customer(BEFORE, AFTER, "ranked"), False, "revival of the customer in the view"))
