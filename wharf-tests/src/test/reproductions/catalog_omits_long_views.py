"""information_schema.columns and pg_attribute silently omit the columns of valid long views. Release 05041ce6 lists them all.

Promise: a statement that needs too much memory fails with 53200, and does not answer wrongly.

One session creates 40 views of 200 KB with 3 columns each, on a 1 GiB coordinator, and reads information_schema.columns.
Expected: 120 columns. Actual: about 100; the last views have no columns, without an error. Each of them can be queried.
With only 10 such views, 14 of 20 concurrent catalog queries (a BI tool's schema sync) lost columns, 13 of them all.
StoredDefinitions.checkReplacement swallows the same 53200, so CREATE OR REPLACE VIEW can skip its 42P16 check (from the code, not run).

Cause (9266607c): RelationBinder.bindView charges 40 bytes for each character over 32 KiB to the statement's MemoryAccount, also for
Binder.describeView, whose plan is discarded at once. A catalog query describes every view, so the charges add up, and CatalogTables
treats the 53200 like the error of a broken view: no columns.
The control uses views of 30 KB.
"""
import psycopg
from harness import IS_CONTROL, Cluster, expect_equal, run_case

VIEW_COUNT = 40
BRANCH_COUNT = 650 if IS_CONTROL else 4500


def check_view_columns() -> None:
    with Cluster(coordinators=1, workers=1) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE facts (id int, code int)")
        branches = " ".join(f"WHEN {index:5} THEN 'category name number {index:6}'" for index in range(BRANCH_COUNT))
        for index in range(VIEW_COUNT):
            connection.execute(f"CREATE VIEW report_{index} AS SELECT id, code, CASE code {branches} END category FROM facts")
        try:
            column_count = connection.execute("SELECT count(*) FROM information_schema.columns WHERE table_name LIKE 'report%'").fetchone()[0]
        except psycopg.Error as error:
            column_count = error.sqlstate
        expect_equal(column_count, 3 * VIEW_COUNT, "columns of the views in information_schema.columns")


run_case(check_view_columns)
