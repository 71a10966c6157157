"""`restore --erasures-from` must not revive a customer whose key reached a table of the backup under another column's name.

reloaded: a client carries the rows. copied: a statement does, into a key column that has the name of another column.
Control: the key keeps its name.
"""
from _restore import ROWS, revives_customer
from harness import IS_CONTROL, expect_equal, run_case


def describe_case(key_name: str, fill: str) -> tuple[list[str], list[str]]:
    key = "customer_id" if IS_CONTROL else key_name
    other = "id" if key == "customer_id" else "order_id"
    return ([f"CREATE TABLE orders AS SELECT * FROM {ROWS}", f"CREATE TABLE sales ({other} bigint, {key} bigint) WITH (erase_key = '{key}')"],
            [f"INSERT INTO sales {fill}", "DROP TABLE orders", f"ERASE FROM sales WHERE {key} = 2"])


def check_restores() -> None:
    cases = {"reloaded": describe_case("buyer", "VALUES (1, 2)"), "copied": describe_case("id", "TABLE orders")}
    expect_equal([name for name, case in cases.items() if revives_customer(*case)], [], "cases with a revived customer")


run_case(check_restores)
