"""VACUUM t DRY RUN reports 0 objects, and the same VACUUM then deletes the table's history."""
from _store_tools import Nodes, create_directory
from harness import IS_CONTROL, expect_equal, run_case


def check_dry_run() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        nodes.start_node("coordinator", 0, directory / "store")
        connection = nodes.connect()
        notices = []
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for statement in ("CREATE TABLE t (id int) WITH (erase_key = 'id')", "INSERT INTO t VALUES (1), (42)", "ERASE FROM t WHERE id = 42",
                          "SELECT 1" if IS_CONTROL else "OPTIMIZE t PURGE", "VACUUM t DRY RUN", "VACUUM t"):
            connection.execute(statement)
        expect_equal(notices[-2], notices[-1].replace("deleted", "would delete"), "notice of the dry run")


run_case(check_dry_run)
