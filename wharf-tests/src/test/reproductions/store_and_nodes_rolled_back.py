"""The loss of acknowledged commits goes unnoticed if the store and all local directories are rolled back together.

Control: only the store is rolled back.
"""
import shutil

import psycopg

from _store_tools import Nodes, create_directory, fetch_rows_or_error
from harness import IS_CONTROL, expect_equal, run_case


def check_rollback() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        names = ["store"] if IS_CONTROL else ["store", "coordinator-0"]
        nodes.start_node("coordinator", 0, directory / "store")
        nodes.connect().execute("CREATE TABLE t AS SELECT 1 AS id")
        nodes.kill_all()
        for name in names:
            shutil.copytree(directory / name, directory / "copy" / name)
        nodes.start_node("coordinator", 0, directory / "store")
        nodes.connect().execute("INSERT INTO t VALUES (2)")
        nodes.kill_all()
        for name in names:
            shutil.rmtree(directory / name)
            (directory / "copy" / name).rename(directory / name)
        nodes.start_node("coordinator", 0, directory / "store")
        try:
            connection = nodes.connect()
        except psycopg.OperationalError:
            return
        rows = fetch_rows_or_error(connection, "SELECT count(*) FROM t")
        if not isinstance(rows, str):
            expect_equal(rows, [(2,)], "rows after the rollback")


run_case(check_rollback)
