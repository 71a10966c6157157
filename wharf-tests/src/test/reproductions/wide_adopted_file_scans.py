"""Statements that read all columns of a very wide row group reserve their decoders, so no worker exits."""
import numpy
import psycopg

from _files import write_parquet
from harness import IS_CONTROL, Cluster, Violation, expect_equal, run_case

COLUMNS = [f"c{index}" for index in range(12 if IS_CONTROL else 70)]
ROW_COUNT = 1_000_000


def check_wide_scans() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        values = numpy.random.default_rng(1).random(ROW_COUNT)
        path = write_parquet(cluster.directory / "input.parquet", dict.fromkeys(COLUMNS, values))
        connection.execute(f"CREATE TABLE t ({', '.join(f'{column} float8' for column in COLUMNS)}) "
                           "WITH (auto_compaction = false)")
        connection.execute(f"ALTER TABLE t ADD FILES '{path}'")
        for statement in ("UPDATE t SET c0 = 0", f"COPY t FROM '{path}' (FORMAT parquet)"):
            try:
                connection.execute(statement)
            except psycopg.Error as error:
                if IS_CONTROL or "could not reserve" not in str(error):
                    raise Violation(f"{statement}: expected success or a refused reservation, got {error}") from None
        expect_equal(connection.execute("SELECT count(c1) % 1000000 FROM t").fetchone()[0], 0, "rows of a partial load")


run_case(check_wide_scans)
