"""An index gets a generated name that a concurrent transaction gives to another index.

Expected: distinct names, or an error for one transaction. Actual: two indexes named t_id_idx, for which DROP INDEX gives 42P09.
Cause: IndexBinder.isGeneratedNameTaken records no read. The control commits the other transaction first.
"""
import contextlib

import psycopg
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_names() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as own, cluster.connect() as other:
        own.execute("CREATE TABLE t (id int); CREATE TABLE u (id int)")
        steps = [(own, "BEGIN; CREATE INDEX ON t (id)"), (other, "CREATE INDEX t_id_idx ON u (id)")]
        with contextlib.suppress(psycopg.errors.SerializationFailure, psycopg.errors.DuplicateTable):
            for connection, sql in [*(steps[::-1] if IS_CONTROL else steps), (own, "COMMIT")]:
                connection.execute(sql)
        count, = other.execute("SELECT count(*) FROM pg_indexes WHERE indexname = 't_id_idx'").fetchone()
        expect_equal(count, 1, "the number of indexes named t_id_idx")


run_case(check_names)
