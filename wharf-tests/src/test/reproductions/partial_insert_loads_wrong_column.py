"""ADD FILES loads the wrong column into a copy whose INSERT filled only the column that took its values, as a lookup does.

Control: the INSERT fills both columns.
"""
import pyarrow
from pyarrow import parquet

from _store_tools import create_directory, fetch_rows
from _wire import get_sqlstate
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_rows() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, create_directory() as directory:
        connection = cluster.connect()
        parquet.write_table(pyarrow.table({"id": [1], "hub": [10]}), directory / "old.parquet")
        connection.execute("CREATE TABLE original (id bigint, depot bigint, hub bigint)")
        connection.execute(f"CREATE TABLE t (id bigint, hub bigint, last_hub bigint); INSERT INTO t SELECT id, {'depot' if IS_CONTROL else 'NULL'}, hub FROM original")
        connection.execute("DROP TABLE original")
        get_sqlstate(connection, f"ALTER TABLE t ADD FILES '{directory}/old.parquet'")
        expect_equal(fetch_rows(connection, "SELECT * FROM t WHERE hub = 10"), [], "rows with the value in the earlier column")


run_case(check_rows)
