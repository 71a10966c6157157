"""ADD FILES revives the deleted rows of a rewritten file that the table adopted between the CREATE TABLE ... LIKE and the INSERT of its rebuild.

Control: the file is adopted before the CREATE TABLE ... LIKE.
"""
import pyarrow
from pyarrow import parquet

from _store_tools import create_directory, fetch_rows
from _wire import get_sqlstate, run_statements
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_rows() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, create_directory() as directory:
        connection = cluster.connect()
        for name, ids in ("first", [-1]), ("a", range(100)), ("b", range(99, -1, -1)):
            parquet.write_table(pyarrow.table({"id": ids}), directory / f"{name}.parquet")
        statements = ["CREATE TABLE rebuilt (LIKE t)", f"ALTER TABLE t ADD FILES '{directory}/a.parquet'"]
        run_statements(connection, "CREATE TABLE t (id bigint)", f"ALTER TABLE t ADD FILES '{directory}/first.parquet'", *(statements[::-1] if IS_CONTROL else statements),
                       "DELETE FROM t WHERE id > 0", "INSERT INTO rebuilt TABLE t", "BEGIN; DROP TABLE t; ALTER TABLE rebuilt RENAME TO t; COMMIT")
        get_sqlstate(connection, f"ALTER TABLE t ADD FILES '{directory}/b.parquet'")
        expect_equal(fetch_rows(connection, "SELECT count(*) FROM t"), [(2,)], "row count")


run_case(check_rows)
