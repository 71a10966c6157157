"""`restore --erasures-from` must not revive a customer whom a client moved out of a table that was then rebuilt, or whose key it transformed.

The log of either case equals that of an unrelated INSERT. Control: the table is dropped, and the key keeps its value.
"""
from _restore import ROWS, revives_customer
from harness import IS_CONTROL, expect_equal, run_case

TABLES = [f"CREATE TABLE orders AS SELECT * FROM {ROWS}", "CREATE TABLE sales (buyer bigint) WITH (erase_key = 'buyer')"]
DROP = ["DROP TABLE orders"]
REBUILD = ["BEGIN", "DROP TABLE orders", "CREATE TABLE orders AS SELECT 3::bigint AS id, 4::bigint AS customer_id", "COMMIT"]


def describe_move(key: int, removal: list[str]) -> list[str]:
    return [f"INSERT INTO sales VALUES ({key})", *removal, f"ERASE FROM sales WHERE buyer = {key}"]


def check_restores() -> None:
    cases = {"rebuilt": describe_move(2, DROP if IS_CONTROL else REBUILD), "transformed": describe_move(2 if IS_CONTROL else 1002, DROP)}
    expect_equal([name for name, case in cases.items() if revives_customer(TABLES, case)], [], "cases with a revived customer")


run_case(check_restores)
