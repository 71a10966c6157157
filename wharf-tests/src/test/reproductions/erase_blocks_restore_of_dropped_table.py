"""After an ERASE on any table, the RESTORE of an older dropped table fails with 72000, although it has no customers.

Control: a DELETE takes the place of the ERASE.
"""
from _guards import try_execute
from _store_tools import Nodes, create_directory
from harness import IS_CONTROL, expect_equal, run_case


def check_restore() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        nodes.start_node("coordinator", 0, directory / "store")
        connection = nodes.connect()
        connection.execute("CREATE TABLE rates AS SELECT 'A' AS code")
        connection.execute("CREATE TABLE sales WITH (erase_key = 'buyer') AS SELECT 42 AS buyer")
        (version,) = connection.execute("SELECT max(sequence) FROM system.commits").fetchone()
        connection.execute("DROP TABLE rates")
        connection.execute(f"{'DELETE' if IS_CONTROL else 'ERASE'} FROM sales WHERE buyer = 42")
        expect_equal(try_execute(connection, f"RESTORE TABLE rates TO VERSION AS OF {version}"), "ok", "outcome of the RESTORE")


run_case(check_restore)
