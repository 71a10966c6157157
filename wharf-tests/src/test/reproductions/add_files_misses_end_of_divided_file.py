"""ADD FILES doubles the last rows of an adopted file if a compaction's output has only those, as an overlapping batch would.

Control: the output has the first rows.
"""
import pyarrow
from pyarrow import parquet

from _store_tools import create_directory, fetch_rows
from _wire import get_sqlstate
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_rows() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, create_directory() as directory:
        connection = cluster.connect()
        add_files = f"ALTER TABLE t ADD FILES '{directory}/'"
        parquet.write_table(pyarrow.table({"id": range(1000)}), directory / "input.parquet")
        connection.execute("CREATE TABLE t (id bigint)")
        connection.execute(add_files)
        parquet.write_table(pyarrow.table({"id": range(-1000, 300) if IS_CONTROL else range(700, 2000)}), directory / "output.parquet")
        get_sqlstate(connection, add_files)
        expect_equal(fetch_rows(connection, "SELECT count(*) - count(DISTINCT id) FROM t"), [(0,)], "duplicate rows")


run_case(check_rows)
