"""On a directory, a running coordinator must not answer from its old state after a rollback.

Its periodic check of the log's tail may come before the read, so the rollback is repeated. Control: the read waits for the check.
"""
from _store_tools import Nodes, create_directory, fetch_rows_or_error, wait_until
from harness import IS_CONTROL, expect_equal, run_case

QUERY = "SELECT count(*) FROM t"


def check_rollback() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        nodes.start_node("coordinator", 0, directory / "store")
        connection = nodes.connect()
        connection.execute("CREATE TABLE t WITH (auto_compaction = false) AS SELECT 1 AS id")
        log_directory = next((directory / "store" / "log").glob("*-*"))
        entry_count = len(list(log_directory.glob("[0-9]*")))
        connection.execute("INSERT INTO t VALUES (2)")
        for _ in range(10):
            wait_until(lambda: fetch_rows_or_error(connection, QUERY) == [(2,)], 30, "the coordinator answers")
            moved_entries = [entry.rename(directory / entry.name) for entry in sorted(log_directory.glob("[0-9]*"))[entry_count:]]
            if IS_CONTROL:
                wait_until(lambda: isinstance(fetch_rows_or_error(connection, QUERY), str), 30, "the coordinator refuses")
            rows = fetch_rows_or_error(connection, QUERY)
            if not isinstance(rows, str):
                expect_equal(rows, [(1,)], "rows after the rollback")
            for entry in moved_entries:
                entry.rename(log_directory / entry.name)


run_case(check_rollback)
