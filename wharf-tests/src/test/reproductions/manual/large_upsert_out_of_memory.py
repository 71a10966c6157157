"""A large upsert, or a MERGE whose source is deduplicated with row_number(), fails with 53200 instead of spilling.

Control: the MERGE reads the source table without a window.
"""
import psycopg

from _limits import run_timed
from harness import IS_CONTROL, Cluster, Violation, expect_equal, run_case

ROW_COUNT = 4_000_000
MERGE = "MERGE INTO t USING {} s ON t.id = s.id WHEN MATCHED THEN UPDATE SET amount = s.amount WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.amount, s.note)"
LATEST_ROWS = "(SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY id ORDER BY amount DESC) AS rank FROM source) x WHERE rank = 1)"
STATEMENTS = [MERGE.format("source")] if IS_CONTROL else [
    "INSERT INTO t SELECT * FROM source ON CONFLICT (id) DO UPDATE SET amount = excluded.amount", MERGE.format(LATEST_ROWS)]


def check_statements() -> None:
    with Cluster("--worker-heap=256m", coordinators=1, workers=1, heap="512m") as cluster:
        connection = cluster.connect()
        connection.execute(f"CREATE TABLE source AS SELECT g::bigint AS id, g % 1000 AS amount, repeat('x', 100) || g AS note FROM generate_series(1, {ROW_COUNT}) g")
        connection.execute("CREATE TABLE t (id bigint PRIMARY KEY, amount int, note text)")
        connection.execute("INSERT INTO t SELECT id, 0, '' FROM source")
        outcomes = [run_timed(connection, statement) for statement in STATEMENTS]
        errors = [outcome for outcome in outcomes if isinstance(outcome, psycopg.Error)]
        if errors:
            raise Violation(f"{len(errors)} of {len(outcomes)} statements failed, the first with {errors[0].sqlstate}: {errors[0]}")
        expect_equal(outcomes, [ROW_COUNT] * len(outcomes), "row counts")


run_case(check_statements)
