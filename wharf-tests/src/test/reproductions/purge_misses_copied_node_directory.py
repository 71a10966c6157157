"""A batch is `purged` although a node's earlier local directory was archived and then deleted, as in a move to another volume.

Control: the directory is renamed.
"""
import shutil

from _store_tools import Nodes, create_directory, fetch_rows
from _wire import run_statements
from harness import IS_CONTROL, expect_equal, run_case


def check_purge() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        nodes.start_node("coordinator", 0, directory / "store")
        with nodes.connect() as connection:
            connection.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT generate_series(1, 3) AS id")
        nodes.stop_node("coordinator-0")
        if IS_CONTROL:
            (directory / "coordinator-0").rename(directory / "old")
        else:
            shutil.make_archive(str(directory / "old"), "tar", directory / "coordinator-0")
            shutil.rmtree(directory / "coordinator-0")
        nodes.start_node("coordinator", 0, directory / "store")
        with nodes.connect() as connection:
            run_statements(connection, "ERASE FROM t WHERE id = 1", "OPTIMIZE t PURGE", "VACUUM t")
            expect_equal(fetch_rows(connection, "SELECT state FROM system.erasures"), [("residual",)], "state beside the archived directory")


run_case(check_purge)
