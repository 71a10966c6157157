"""A read-only role's script of temporary tables gets 40001 in every retry if it has a DROP TABLE IF EXISTS. 05041ce6 runs it.

Promises: 40001 only if a commit changed what was read, and a retry succeeds. Such a login "fills a
temporary table from each statement's snapshot, without conflicts on the rows that it read".

A role with only SELECT runs one transaction, beside a steady writer:
1. DROP TABLE IF EXISTS step_1; CREATE TEMP TABLE step_1 AS SELECT ... FROM facts; ... The writer inserts into facts.
2. CREATE TEMP TABLE step_1 AS ...; DROP TABLE IF EXISTS step_2; ... The writer inserts into an unrelated table.
Expected: each commits, at the latest in a retry. Actual: 40001 in each of 5 attempts.

Cause (c6561e2f): a DROP ... IF EXISTS of nothing, even of pg_temp.x, counts as a durable write. In case 1, Transaction.suspendReadValidation
then keeps validating the reads, but the role may no longer reserve them. In case 2, beginDurableWrite throws once any commit has been passed.
TRUNCATE by a role with only that privilege fails like case 2, since Authorizer.canWritePermanentTables omits it.
The control leaves the DROP statements out.
"""
import threading
import time

import psycopg
from harness import IS_CONTROL, Cluster, expect_equal, run_case

ATTEMPT_COUNT = 5
CREATE_TABLE = "CREATE TEMP TABLE step_1 AS SELECT * FROM facts"
SCRIPTS_BY_WRITTEN_TABLE = {"facts": ["DROP TABLE IF EXISTS step_1", CREATE_TABLE, "SELECT count(*) FROM step_1"],
                            "unrelated": [CREATE_TABLE, "DROP TABLE IF EXISTS step_2", "CREATE TEMP TABLE step_2 AS SELECT * FROM step_1"]}


def insert_rows(writer: psycopg.Connection, table: str, stop: threading.Event) -> None:
    while not stop.wait(0.02):
        writer.execute(f"INSERT INTO {table} VALUES (1)")


def retry_script(reader: psycopg.Connection, statements: list[str]) -> str:
    for _ in range(ATTEMPT_COUNT):
        try:
            with reader.transaction():
                for statement in statements:
                    if not (IS_CONTROL and statement.startswith("DROP")):
                        reader.execute(statement)
                        time.sleep(0.2)
            return "ok"
        except psycopg.errors.SerializationFailure:
            pass
    return f"40001 in {ATTEMPT_COUNT} attempts"


def check_scripts() -> None:
    with Cluster(coordinators=1, workers=1) as cluster:
        writer = cluster.connect()
        writer.execute("CREATE TABLE facts AS SELECT 1 id; CREATE TABLE unrelated (id int); CREATE ROLE analyst LOGIN; GRANT SELECT ON facts TO analyst")
        outcomes = {}
        for table, statements in SCRIPTS_BY_WRITTEN_TABLE.items():
            stop = threading.Event()
            thread = threading.Thread(target=insert_rows, args=(writer, table, stop))
            thread.start()
            try:
                outcomes[table] = retry_script(cluster.connect(user="analyst"), statements)
            finally:
                stop.set()
                thread.join()
        expect_equal(outcomes, dict.fromkeys(outcomes, "ok"), "outcomes by the table that the writer changes")


run_case(check_scripts)
