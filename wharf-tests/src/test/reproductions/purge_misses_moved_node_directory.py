"""A batch is `purged` although a node's earlier local directory, which was moved far within its volume, took no part in the purge.

Control: the directory is moved within its parent.
"""
from _store_tools import Nodes, create_directory, fetch_rows
from harness import IS_CONTROL, expect_equal, run_case


def check_purge() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        nodes.start_node("coordinator", 0, directory / "store")
        with nodes.connect() as connection:
            connection.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 3) AS id")
        nodes.stop_node("coordinator-0")
        (directory / "archive").mkdir()
        (directory / "coordinator-0").rename(directory / ("old" if IS_CONTROL else "archive/old"))
        nodes.start_node("coordinator", 0, directory / "store")
        with nodes.connect() as connection:
            for statement in ("ERASE FROM t WHERE id = 1", "OPTIMIZE t PURGE", "VACUUM t"):
                connection.execute(statement)
            expect_equal(fetch_rows(connection, "SELECT state FROM system.erasures"), [("residual",)], "state beside the moved directory")


run_case(check_purge)
