"""Shared code of the scripts that restore a backup with later erasures."""
from _store_tools import Nodes, create_directory, fetch_rows, run_wharf

ROWS = "(VALUES (1::bigint, 2::bigint)) AS v (id, customer_id)"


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
