"""A batch is `purged` after its adopted original was copied and then deleted, which is what a move to another volume does.

Control: the original is renamed.
"""
import shutil

import pyarrow
from pyarrow import parquet

from _store_tools import create_directory, fetch_rows
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_purge() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, create_directory() as directory:
        original, target = directory / "lake/a.parquet", directory / "archive/a.parquet"
        original.parent.mkdir()
        target.parent.mkdir()
        parquet.write_table(pyarrow.table({"id": [1, 2]}), original)
        connection = cluster.connect()
        for statement in ("CREATE TABLE t (id bigint) WITH (erase_key = 'id')", f"ALTER TABLE t ADD FILES '{original}'", "ERASE FROM t WHERE id = 1", "OPTIMIZE t PURGE"):
            connection.execute(statement)
        if IS_CONTROL:
            original.rename(target)
        else:
            shutil.copy(original, target)
            original.unlink()
        connection.execute("VACUUM t")
        expect_equal(fetch_rows(connection, "SELECT state FROM system.erasures"), [("residual",)], "state beside the original's copy")


run_case(check_purge)
