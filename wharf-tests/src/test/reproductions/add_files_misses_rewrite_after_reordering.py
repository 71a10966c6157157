"""ADD FILES revives the deleted rows of a rewritten file after CREATE TABLE AS has rebuilt the table with its columns in another order.

Control: the rebuild keeps the order.
"""
import pyarrow
from pyarrow import parquet

from _store_tools import create_directory, fetch_rows
from _wire import get_sqlstate, run_statements
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_rows() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, create_directory() as directory:
        connection = cluster.connect()
        for name, ids in ("a", range(100)), ("b", range(99, -1, -1)):
            parquet.write_table(pyarrow.table({"id": ids, "hub": [key % 7 for key in ids]}), directory / f"{name}.parquet")
        run_statements(connection, "CREATE TABLE t (id bigint, hub bigint)", f"ALTER TABLE t ADD FILES '{directory}/a.parquet'", "DELETE FROM t WHERE id > 0",
                       f"CREATE TABLE rebuilt AS SELECT {'id, hub' if IS_CONTROL else 'hub, id'} FROM t", "BEGIN; DROP TABLE t; ALTER TABLE rebuilt RENAME TO t; COMMIT")
        get_sqlstate(connection, f"ALTER TABLE t ADD FILES '{directory}/b.parquet'")
        expect_equal(fetch_rows(connection, "SELECT count(*) FROM t"), [(1,)], "row count")


run_case(check_rows)
