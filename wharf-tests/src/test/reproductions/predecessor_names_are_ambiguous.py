"""No dropped table keeps erased rows beside a purged batch, whatever its names."""
import itertools
import shutil

from _clock import restart_coordinator
from _store_tools import Nodes, create_directory, fetch_rows, fetch_rows_or_error, find_files_with, try_execute
from harness import IS_CONTROL, expect_equal, run_case

COPY = "CREATE TABLE s (LIKE %(t)s INCLUDING ALL);INSERT INTO s TABLE %(t)s;BEGIN;ERASE FROM s LIKE %(t)s;"
REBUILD = COPY + "DROP TABLE %(t)s;ALTER TABLE s RENAME TO %(t)s;COMMIT"
EXCHANGE = COPY + "ALTER TABLE %(t)s RENAME TO old;ALTER TABLE s RENAME TO %(t)s;ALTER TABLE old RENAME TO s;COMMIT;DROP TABLE s"
NAME = "fresh" if IS_CONTROL else "t"
# The statements after the creation of t, and whether the key 42 of that table must stay readable with wharf.ignore_erasures.
CASES = {
    "missed": (["ALTER TABLE t RENAME TO old", "CREATE TABLE t (LIKE old INCLUDING ALL)", "INSERT INTO t TABLE old", "DROP TABLE old",
                *(["ERASE FROM t WHERE id = 42"] if IS_CONTROL else []), "ALTER TABLE t RENAME TO u"], False),
    "unrelated": (["DROP TABLE t", f"CREATE TABLE {NAME} (id int) WITH (erase_key = 'id')", f"ALTER TABLE {NAME} RENAME TO u"], True),
    "restored": (["CREATE TABLE u WITH (erase_key = 'id') AS TABLE t", "DROP TABLE t", "RESTORE TABLE t TO VERSION AS OF {version}", "DROP TABLE t",
                  *(["VACUUM RETAIN '0 seconds'"] if IS_CONTROL else [])], False),
    "exchanged": ([*(REBUILD % {"t": "t"}).split(";"), "ALTER TABLE t RENAME TO u", *((REBUILD if IS_CONTROL else EXCHANGE) % {"t": "u"}).split(";")], False),
}
ERASE = "ERASE FROM %s WHERE id = '{key}'"
PURGE = ["OPTIMIZE t PURGE", "VACUUM t", "VACUUM DROPPED"]
REPLACE = ["DROP TABLE t", "ALTER TABLE s RENAME TO t"]
# The statements after the creation of t, after which no object may hold its key. With auto_compaction, the files are in the log.
FILE_CASES = {
    "replaced_late": ["CREATE TABLE s WITH ({options}) AS TABLE t", *([*REPLACE, ERASE % "t"] if IS_CONTROL else [ERASE % "s", *REPLACE]), *PURGE],
    "dropped_late": ["ALTER TABLE t RENAME TO old", "CREATE TABLE t (LIKE old INCLUDING ALL)", "INSERT INTO t TABLE old", ERASE % "t",
                     *(["DROP TABLE old", *PURGE] if IS_CONTROL else [*PURGE, "DROP TABLE old"]), "VACUUM t"],
}


def is_key_logged_beside_damaged_file(nodes: Nodes) -> bool:
    """Returns whether the log keeps the erased key of an intact file after the deadline."""
    store = nodes.directory / "store"
    with nodes.connect() as connection:
        connection.execute("CREATE TABLE damaged (id text) WITH (erase_key = 'id', auto_compaction = false)")
        for key in "key_of_intact_file", "key_of_damaged_file":
            connection.execute(f"INSERT INTO damaged VALUES ('{key}'), ('retained')")
        connection.execute("ERASE FROM damaged WHERE id IN ('key_of_intact_file', 'key_of_damaged_file')")
    nodes.kill_all()
    if not IS_CONTROL:
        [name] = [name for name in find_files_with(store, "key_of_damaged_file") if name.endswith(".parquet")]
        (store / name).write_bytes(bytes((store / name).stat().st_size))
    shutil.rmtree(nodes.directory / "coordinator-0")  # Has a cached copy.
    with restart_coordinator(nodes, 365) as connection:
        try_execute(connection, "OPTIMIZE damaged PURGE")
        connection.execute("VACUUM damaged RETAIN '0 seconds'")
    return any(name.startswith("log/") for name in find_files_with(store, "key_of_intact_file"))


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
                connection.execute(statement.format(version=version))
                if statement.startswith("RESTORE"):
                    version = fetch_rows(connection, "SELECT max(sequence) FROM system.commits")[0][0]
            query = f"SELECT id FROM t FOR VERSION AS OF {version}"
            result = fetch_rows_or_error(connection, query)
            is_hidden = result == [] or result[:5] == "72000"
            connection.execute("SET wharf.ignore_erasures = on")
            is_retained = fetch_rows_or_error(connection, query) == [(42,)]
            connection.execute("RESET wharf.ignore_erasures")
            if not is_hidden or (is_readable and not is_retained):
                failed_names.append(name)
        for (case, statements), is_inline in itertools.product(FILE_CASES.items(), (False, True)):
            name = ("inline_" if is_inline else "") + case
            key, options = f"key_of_{name}", f"erase_key = 'id', auto_compaction = {str(is_inline).lower()}"
            connection.execute(f"CREATE SCHEMA {name}; SET search_path = {name}")
            connection.execute(f"CREATE TABLE t WITH ({options}) AS SELECT '{key}' AS id")
            for statement in statements:
                connection.execute(statement.format(key=key, options=options))
            if case == "dropped_late" and fetch_rows(connection, f"SELECT state FROM system.erasures WHERE schema_name = '{name}'") == [("residual",)]:
                connection.execute("VACUUM DROPPED")
            if find_files_with(directory / "store", key):
                failed_names.append(name)
        if is_key_logged_beside_damaged_file(nodes):
            failed_names.append("damaged")
        expect_equal(failed_names, [], "cases with the wrong history")


run_case(check_history)
