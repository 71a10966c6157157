"""A dropped table's history must not return a row that was erased from its successor, whatever that one is named later."""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_history() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE t (id integer) WITH (erase_key = 'id'); INSERT INTO t VALUES (1), (2), (3)")
        connection.execute("CREATE TABLE u (LIKE t INCLUDING ALL); INSERT INTO u TABLE t")
        connection.execute("ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t")
        version = connection.execute("SELECT max(sequence) FROM system.commits").fetchone()[0]
        connection.execute("DROP TABLE old")
        connection.execute("ERASE FROM t WHERE id = 2")
        if not IS_CONTROL:
            connection.execute("ALTER TABLE t RENAME TO final")
            connection.execute("ERASE FROM final WHERE id = 3")
        try:
            rows = connection.execute(f"SELECT id FROM old FOR VERSION AS OF {version} WHERE id = 2").fetchall()
        except psycopg.Error as error:
            expect_equal(error.sqlstate, "72000", "SQLSTATE of the refusal")
            rows = []
        expect_equal(rows, [], "erased rows in the dropped table's history")


run_case(check_history)
