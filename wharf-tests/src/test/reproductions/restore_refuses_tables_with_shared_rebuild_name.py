"""`restore --erasures-from` refuses an unrelated table, if it and the erased table were once rebuilt under the same temporary name.

docs/rebuilding-tables.md uses the name `rebuilt`. No row of `events` has ever reached `customers`. Control: different temporary names.
"""
from _restore import is_restore_refused
from harness import IS_CONTROL, expect_equal, run_case


def list_rebuild_statements(table: str) -> list[str]:
    name = f"{table}_rebuilt" if IS_CONTROL else "rebuilt"
    return [f"CREATE TABLE {name} (LIKE {table} INCLUDING ALL)", f"INSERT INTO {name} SELECT * FROM {table}",
            "BEGIN", f"DROP TABLE {table}", f"ALTER TABLE {name} RENAME TO {table}", "COMMIT"]


BEFORE = ["CREATE TABLE customers (id bigint, name text) WITH (erase_key = 'id')", "INSERT INTO customers VALUES (1, 'a'), (2, 'b')",
          "CREATE TABLE events (id bigint, kind text)", "INSERT INTO events VALUES (1, 'x'), (2, 'y'), (3, 'z')",
          *list_rebuild_statements("customers"), *list_rebuild_statements("events")]
AFTER = ["DELETE FROM events WHERE id < 3", "ERASE FROM customers WHERE id = 2"]

run_case(lambda: expect_equal(is_restore_refused(BEFORE, AFTER), False, "refusal of the restore"))
