"""`restore --erasures-from` must not revive the rows of a rebuilt table that a statement archived under a key which it found by another column.

The statement has the shape of any join with a dimension. Control: it joins on the key.
"""
from _restore import ROWS, revives_customer
from harness import IS_CONTROL, expect_equal, run_case

TABLES = [f"CREATE TABLE orders AS SELECT * FROM {ROWS}", "CREATE TABLE payments AS SELECT 1::bigint AS order_id, 2::bigint AS payer",
          "CREATE TABLE archive (id bigint, buyer bigint) WITH (erase_key = 'buyer')"]
STATEMENTS = [f"INSERT INTO archive SELECT id, payer FROM orders JOIN payments ON {'payer = customer_id' if IS_CONTROL else 'order_id = id'}",
              "BEGIN", "DROP TABLE orders", "CREATE TABLE orders AS SELECT 3::bigint AS id, 4::bigint AS customer_id", "COMMIT",
              "ERASE FROM archive WHERE buyer = 2"]

run_case(lambda: expect_equal(revives_customer(TABLES, STATEMENTS), False, "revival of the customer"))
