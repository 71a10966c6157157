"""A batch is `purged` after its adopted original has moved beyond the parent of its table's directory.

Control: it moves within that parent.
"""
import pyarrow
from pyarrow import parquet

from _store_tools import create_directory, fetch_rows
from _wire import run_statements
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_purge() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, create_directory() as directory:
        original = directory / "lake/shipments/a.parquet"
        original.parent.mkdir(parents=True)
        parquet.write_table(pyarrow.table({"id": [1, 2]}), original)
        connection = cluster.connect()
        run_statements(connection, "CREATE TABLE t (id bigint) WITH (erase_key = 'id')", f"ALTER TABLE t ADD FILES '{original}'",
                       "ERASE FROM t WHERE id = 1", "OPTIMIZE t PURGE")
        original.rename(directory / ("lake/a.parquet" if IS_CONTROL else "a.parquet"))
        connection.execute("VACUUM t")
        expect_equal(fetch_rows(connection, "SELECT state FROM system.erasures"), [("residual",)], "state beside the moved original")


run_case(check_purge)
