"""A table's former name may be a staging name, so a purge misses one dropped table and ends the history of an unrelated one."""
from _store_tools import Nodes, create_directory, fetch_rows, fetch_rows_or_error
from harness import IS_CONTROL, expect_equal, run_case

NAME = "fresh" if IS_CONTROL else "t"
# The statements after the creation of t, and whether the key 42 of that table must stay readable.
CASES = {
    "missed": (["ALTER TABLE t RENAME TO old", "CREATE TABLE t (LIKE old INCLUDING ALL)", "INSERT INTO t TABLE old", "DROP TABLE old",
                *(["ERASE FROM t WHERE id = 42"] if IS_CONTROL else []), "ALTER TABLE t RENAME TO u"], False),
    "unrelated": (["DROP TABLE t", f"CREATE TABLE {NAME} (id int) WITH (erase_key = 'id')", f"ALTER TABLE {NAME} RENAME TO u"], True),
}


def check_history() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        nodes.start_node("coordinator", 0, directory / "store")
        connection = nodes.connect()
        failed_names = []
        for name, (statements, is_readable) in CASES.items():
            connection.execute(f"CREATE SCHEMA {name}; SET search_path = {name}")
            connection.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT 42 AS id")
            version = fetch_rows(connection, "SELECT max(sequence) FROM system.commits")[0][0]
            for statement in *statements, "ERASE FROM u WHERE id = 42", "OPTIMIZE u PURGE", "VACUUM u":
                connection.execute(statement)
            if (fetch_rows_or_error(connection, f"SELECT id FROM t FOR VERSION AS OF {version}") == [(42,)]) != is_readable:
                failed_names.append(name)
        expect_equal(failed_names, [], "cases with the wrong history")


run_case(check_history)
