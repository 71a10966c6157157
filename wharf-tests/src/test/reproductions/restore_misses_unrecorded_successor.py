"""`restore --erasures-from` must not revive a customer whose rows went to another table. Control: the simpler case of each.

reloaded: a client copies the table's rows into a new table, whose first rows came from another table.
rekeyed: a rebuild moves a member's erase key to another column, and that member is dropped after the ERASE.
"""
from _restore import ROWS, revives_customer
from harness import IS_CONTROL, expect_equal, run_case

CASES = {
    "reloaded": (
        [f"CREATE TABLE orders WITH (erase_key = 'customer_id') AS SELECT * FROM {ROWS}",
         "CREATE TABLE other AS SELECT 4::bigint AS id, 4::bigint AS customer_id"],
        [f"CREATE TABLE sales WITH (erase_key = 'customer_id') AS {'SELECT * FROM ' + ROWS if IS_CONTROL else 'TABLE other'}",
         "INSERT INTO sales VALUES (1, 2)", "DROP TABLE orders", "ERASE FROM sales WHERE customer_id = 2"]),
    "rekeyed": (
        ["CREATE ERASE DOMAIN customer AS bigint",
         f"CREATE TABLE orders WITH (erase_key = 'id', erase_domain = 'customer') AS SELECT * FROM {ROWS}"],
        ["BEGIN", "CREATE TABLE rebuilt WITH (erase_key = 'customer_id', erase_domain = 'customer') AS TABLE orders",
         "DROP TABLE orders", "ALTER TABLE rebuilt RENAME TO orders", "COMMIT", "ERASE FROM DOMAIN customer WHERE VALUE = 2",
         *([] if IS_CONTROL else ["DROP TABLE orders"])]),
}


def check_restores() -> None:
    expect_equal([name for name, case in CASES.items() if revives_customer(*case)], [], "cases with a revived customer")


run_case(check_restores)
