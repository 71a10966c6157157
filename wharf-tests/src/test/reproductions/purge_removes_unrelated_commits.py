"""A purge must keep a statement that names no table in `system.commits`. Control: no purge runs."""
from _store_tools import Nodes, create_directory, fetch_rows
from harness import IS_CONTROL, expect_equal, run_case


def check_commits() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        nodes.start_node("coordinator", 0, directory / "store")
        with nodes.connect() as connection:
            for statement in ("CREATE SCHEMA unrelated", "CREATE TABLE t WITH (erase_key = 'id') AS SELECT 1 AS id", "ERASE FROM t WHERE id = 1"):
                connection.execute(statement)
            if not IS_CONTROL:
                connection.execute("OPTIMIZE t PURGE")
                connection.execute("VACUUM t")
            commits = fetch_rows(connection, "SELECT * FROM system.commits")
            expect_equal(sum("CREATE SCHEMA" in commit for commit in commits), 1, "commits of CREATE SCHEMA")


run_case(check_commits)
