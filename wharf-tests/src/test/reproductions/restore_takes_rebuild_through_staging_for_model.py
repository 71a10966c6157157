"""`restore --erasures-from` revives a customer whom a client has moved, after a rebuild through a staging table that had rows in the backup.

Control: the staging table is empty in the backup.
"""
from _restore import ROWS, revives_customer
from harness import IS_CONTROL, expect_equal, run_case

BEFORE = ["CREATE TABLE sales (buyer bigint) WITH (erase_key = 'buyer')", f"CREATE TABLE loaded AS SELECT * FROM {ROWS}",
          "INSERT INTO loaded VALUES (3, 3)", "ALTER TABLE loaded RENAME TO orders", "CREATE TABLE staging (LIKE orders)",
          *([] if IS_CONTROL else ["INSERT INTO staging VALUES (7, 7)"])]
AFTER = ["INSERT INTO sales VALUES (2)", "DELETE FROM staging", "INSERT INTO staging SELECT * FROM orders WHERE customer_id <> 2",
         "BEGIN", "DROP TABLE orders", "CREATE TABLE orders AS TABLE staging", "COMMIT", "ERASE FROM sales WHERE buyer = 2"]

run_case(lambda: expect_equal(revives_customer(BEFORE, AFTER), False, "revival of the customer"))
