"""ADD FILES doubles the rows of a compaction that has spread one adopted file over mostly new ones, if each has its own statement.

Control: the compaction has one output.
"""
import pyarrow
from pyarrow import parquet

from _store_tools import create_directory, fetch_rows
from _wire import get_sqlstate
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_rows() -> None:
    output_count = 1 if IS_CONTROL else 10
    with Cluster(coordinators=1, workers=1) as cluster, create_directory() as directory:
        connection = cluster.connect()
        add_files = f"ALTER TABLE t ADD FILES '{directory}/'"
        parquet.write_table(pyarrow.table({"id": range(1000)}), directory / "input.parquet")
        connection.execute("CREATE TABLE t (id bigint)")
        connection.execute(add_files)
        for index in range(output_count):
            parquet.write_table(pyarrow.table({"id": range(index, 10000, output_count)}), directory / f"output{index}.parquet")
            get_sqlstate(connection, add_files)
        expect_equal(fetch_rows(connection, "SELECT count(*) - count(DISTINCT id) FROM t"), [(0,)], "duplicate rows")


run_case(check_rows)
