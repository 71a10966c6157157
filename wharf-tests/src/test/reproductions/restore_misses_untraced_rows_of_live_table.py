"""`restore --erasures-from` revives a customer whom a client moved to another table, if a DELETE or a model's next run removed the row.

The source then equals that of an ordinary week of changes. Control: the table is dropped.
"""
from _restore import ROWS, revives_customer
from harness import IS_CONTROL, expect_equal, run_case

TABLES = [f"CREATE TABLE landing AS SELECT * FROM {ROWS}", "CREATE TABLE orders AS TABLE landing", "TRUNCATE landing",
          "CREATE TABLE sales (buyer bigint) WITH (erase_key = 'buyer')"]
REMOVALS = {"deleted": ["DELETE FROM orders"],
            "recomputed": ["BEGIN", "DROP TABLE orders", "CREATE TABLE orders AS TABLE landing", "COMMIT"]}


def check_restores() -> None:
    cases = {name: ["INSERT INTO sales VALUES (2)", *(["DROP TABLE orders"] if IS_CONTROL else removal), "ERASE FROM sales WHERE buyer = 2"]
             for name, removal in REMOVALS.items()}
    expect_equal([name for name, case in cases.items() if revives_customer(TABLES, case)], [], "cases with a revived customer")


run_case(check_restores)
