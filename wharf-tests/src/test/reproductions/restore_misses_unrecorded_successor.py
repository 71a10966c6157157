"""`restore --erasures-from` revives a customer if the log does not record what continued a table. Control: it does.

reloaded: a client copies the table's rows into a new table, whose first rows came from another table.
rekeyed: a rebuild moves a member's erase key to another column, and that member is dropped after the ERASE.
"""
from _store_tools import Nodes, create_directory, fetch_rows, run_wharf
from harness import IS_CONTROL, expect_equal, run_case

ROWS = "(VALUES (1::bigint, 2::bigint)) AS v (id, customer_id)"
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


def revives_customer(statements_before: list[str], statements_after: list[str]) -> bool:
    with create_directory() as directory:
        with Nodes(directory) as nodes:
            nodes.start_node("coordinator", 0, directory / "store")
            with nodes.connect() as connection:
                for statement in statements_before:
                    connection.execute(statement)
                run_wharf("backup", "--store", directory / "store", "--to", directory / "backup", check=True)
                for statement in statements_after:
                    connection.execute(statement)
        result = run_wharf("restore", "--from", directory / "backup", "--store", directory / "restored", "--erasures-from", directory / "store")
        if "--allow-unproven-erasures" in result.stderr:
            return False
        result.check_returncode()
        (directory / "nodes").mkdir()
        with Nodes(directory / "nodes") as nodes:
            nodes.start_node("coordinator", 0, directory / "restored")
            with nodes.connect() as connection:
                return bool(fetch_rows(connection, "SELECT * FROM orders WHERE customer_id = 2"))


def check_restores() -> None:
    expect_equal([name for name, case in CASES.items() if revives_customer(*case)], [], "cases with a revived customer")


run_case(check_restores)
