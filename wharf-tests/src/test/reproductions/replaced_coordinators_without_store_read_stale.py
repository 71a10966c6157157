"""Coordinators that reach each other but not the store must miss no commit of a second process at one of their addresses.

They lose the store with a symbolic link, and another node secret cuts the replacement off from them.
The replacement must refuse a read and a commit while they run, and accept both once they have exited.
Control: they keep the store.
"""
from _store_tools import Nodes, create_directory, fetch_rows, fetch_rows_or_error
from _wire import get_sqlstate
from harness import IS_CONTROL, expect_equal, run_case


def check_replacement() -> None:
    with create_directory() as directory, Nodes(directory, coordinator_count=2) as nodes:
        store, link, other = directory / "store", directory / "link", directory / "other"
        store.mkdir()
        other.mkdir()
        link.symlink_to(store)
        for index in (0, 1):
            nodes.start_node("coordinator", index, link)
        old = nodes.connect(0)
        nodes.connect(1).close()
        old.execute("CREATE TABLE t WITH (auto_compaction = false) AS SELECT 42 AS id")
        query = "SELECT count(*) FROM information_schema.tables WHERE table_name = 't'"
        assert fetch_rows(old, query) == [(1,)]
        if not IS_CONTROL:
            link.unlink()
        (other / "secret").write_text("another secret of this warehouse")
        with Nodes(other, coordinator_count=2) as replacement:
            # Its peer port is on another interface, and its SQL port follows the old coordinators'.
            replacement.start_node("coordinator", 0, store, "--bind=127.0.0.2", f"--port={nodes.port + 2}", f"--secret-file={other / 'secret'}")
            replacement.port += 2
            with replacement.connect(0) as new:
                expect_equal(get_sqlstate(new, "DROP TABLE t"), "57P03", "SQLSTATE of a commit on the replacement")
                expect_equal(get_sqlstate(new, query), "57P03", "SQLSTATE of a read on the replacement")
                rows = fetch_rows_or_error(old, query)
                if not isinstance(rows, str):
                    expect_equal(rows, [(1,)], "tables on the replaced coordinator")
                nodes.kill_all()
                new.execute("DROP TABLE IF EXISTS t")
                expect_equal(fetch_rows(new, query), [(0,)], "tables after the exit of the replaced coordinators")


run_case(check_replacement)
