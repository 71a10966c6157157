"""Another owner's dropped table keeps a batch `residual` in the last hours before a deadline of 3 days, and beyond.

Control: a superuser owns the erased table.
"""
from _clock import restart_coordinator
from _store_tools import Nodes, create_directory, fetch_rows
from _wire import run_statements
from harness import IS_CONTROL, expect_equal, run_case


def check_purge() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        with restart_coordinator(nodes, 0) as connection:
            run_statements(connection, "CREATE USER engineer", "CREATE USER analyst",
                           "CREATE TABLE t WITH (erase_key = 'id', purge_deadline_days = 3) AS SELECT generate_series(1, 3) AS id",
                           f"ALTER TABLE t OWNER TO {'wharf' if IS_CONTROL else 'engineer'}",
                           "CREATE TABLE scratch AS TABLE t", "ALTER TABLE scratch OWNER TO analyst", "DROP TABLE scratch",
                           "ERASE FROM t WHERE id = 1")
        with restart_coordinator(nodes, 2.9) as connection:
            run_statements(connection, "OPTIMIZE t PURGE", "VACUUM t")
            expect_equal(fetch_rows(connection, "SELECT state FROM system.erasures"), [("purged",)], "state of the batch")


run_case(check_purge)
