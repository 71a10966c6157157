"""The transactions of dbt's table and incremental models fail with 40001 if their source table, which they only read, is written meanwhile.

dbt does not retry, and its next run has a new connection, which makes no reservation.
Control: the upsert goes to another table.
"""
from _wire import get_sqlstate, run_statements
from harness import IS_CONTROL, Cluster, expect_equal, run_case

TABLE_MODEL = [
    "CREATE TABLE tiers__dbt_tmp AS (SELECT tier, count(*) AS customer_count FROM customers GROUP BY 1)",
    "ALTER TABLE tiers RENAME TO tiers__dbt_backup",
    "ALTER TABLE tiers__dbt_tmp RENAME TO tiers"]
INCREMENTAL_MODEL = [
    "CREATE TEMPORARY TABLE recent__dbt_tmp AS (SELECT * FROM customers WHERE version > (SELECT max(version) FROM recent))",
    "DELETE FROM recent WHERE id IN (SELECT id FROM recent__dbt_tmp)",
    "INSERT INTO recent SELECT * FROM recent__dbt_tmp"]
UPSERT = f"INSERT INTO {'other' if IS_CONTROL else 'customers'} AS t VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET version = t.version + 1"


def check_models() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster:
        sink = cluster.connect()
        for table in ("customers", "other", "recent"):
            sink.execute(f"CREATE TABLE {table} (id bigint PRIMARY KEY, tier int, version bigint); INSERT INTO {table} VALUES (1, 0, 0)")
        run_statements(sink, "CREATE TABLE tiers (tier int, customer_count bigint)", "INSERT INTO customers VALUES (2, 0, 1)")
        states = []
        for model in (TABLE_MODEL, INCREMENTAL_MODEL):
            with cluster.connect() as connection:
                run_statements(connection, "BEGIN", *model)
                sink.execute(UPSERT)
                states.append(get_sqlstate(connection, "COMMIT"))
        expect_equal(states, [None, None], "SQLSTATEs of the models' COMMITs")


run_case(check_models)
