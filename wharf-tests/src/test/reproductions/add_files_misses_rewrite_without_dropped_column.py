"""ADD FILES revives the deleted rows of a rewritten file that omits a dropped column, with or without a LIKE rebuild.

Control: the rewritten file keeps that column.
"""
import pyarrow
from pyarrow import parquet

from _store_tools import create_directory, fetch_rows
from _wire import get_sqlstate, run_statements
from harness import IS_CONTROL, Cluster, expect_equal, run_case

REBUILD = ["CREATE TABLE rebuilt (LIKE copied)", "INSERT INTO rebuilt TABLE copied", "BEGIN; DROP TABLE copied; ALTER TABLE rebuilt RENAME TO copied; COMMIT"]


def check_rows() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, create_directory() as directory:
        connection = cluster.connect()
        row_counts = []
        for first_id, table, rebuild in (0, "plain", []), (1000, "copied", REBUILD):
            ids = range(first_id, first_id + 100)
            parquet.write_table(pyarrow.table({"id": ids, "note": ids}), directory / f"{table}_a.parquet")
            parquet.write_table(pyarrow.table(dict.fromkeys(["id", "note"] if IS_CONTROL else ["id"], ids[::-1])), directory / f"{table}_b.parquet")
            run_statements(connection, f"CREATE TABLE {table} (id bigint, note bigint)", f"ALTER TABLE {table} ADD FILES '{directory}/{table}_a.parquet'",
                           f"DELETE FROM {table} WHERE id > {first_id}", f"ALTER TABLE {table} DROP COLUMN note", *rebuild)
            get_sqlstate(connection, f"ALTER TABLE {table} ADD FILES '{directory}/{table}_b.parquet'")
            row_counts.append(fetch_rows(connection, f"SELECT count(*) FROM {table}")[0][0])
        expect_equal(row_counts, [1, 1], "row counts")


run_case(check_rows)
