"""A cut-off coordinator returns an erased row from a past version if the table got its erase_key during the partition.

It loses the store with a symbolic link, and another node secret cuts its peer off from it.
Control: the table has its erase_key before the partition.
"""
from _store_tools import Nodes, create_directory, fetch_rows, fetch_rows_or_error
from harness import IS_CONTROL, expect_equal, run_case

SET_KEY = "ALTER TABLE t SET (erase_key = 'customer')"


def check_history() -> None:
    with create_directory() as directory, Nodes(directory, coordinator_count=2) as nodes:
        store, link = directory / "store", directory / "link"
        store.mkdir()
        link.symlink_to(store)
        nodes.start_node("coordinator", 0, link)
        nodes.start_node("coordinator", 1, store)
        reader = nodes.connect(0)
        nodes.connect(1).close()
        reader.execute("CREATE TABLE t WITH (auto_compaction = false) AS SELECT 42 AS customer")
        query = f"SELECT customer FROM t FOR VERSION AS OF {fetch_rows(reader, 'SELECT max(sequence) FROM system.commits')[0][0]}"
        if IS_CONTROL:
            reader.execute(SET_KEY)
        assert fetch_rows(reader, query) == [(42,)]
        nodes.stop_node("coordinator-1")
        link.unlink()
        (directory / "secret").write_text("another secret of this warehouse")
        nodes.start_node("coordinator", 1, store, f"--secret-file={directory / 'secret'}")
        with nodes.connect(1) as writer:
            if not IS_CONTROL:
                writer.execute(SET_KEY)
            writer.execute("ERASE FROM t WHERE customer = 42")
        rows = fetch_rows_or_error(reader, query)
        if not isinstance(rows, str):
            expect_equal(rows, [], "rows of the past version after the ERASE")
        print(rows)


run_case(check_history)
