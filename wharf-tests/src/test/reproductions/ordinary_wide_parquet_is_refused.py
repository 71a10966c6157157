"""COPY, SELECT and UPDATE read a 25 MB Parquet file of 100 small integer columns on a 1 GiB worker.

An estimate of 6 MiB for each column's decoder refused all three with 53200.
Control: 60 columns.
Needs: pyarrow.
"""
import numpy
import psycopg
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, expect_equal, run_case

COLUMN_COUNT = 60 if IS_CONTROL else 100


def check_wide_file() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        generator = numpy.random.default_rng(1)
        columns = {f"c{index}": generator.integers(0, 4, 1_000_000, dtype="int32") for index in range(COLUMN_COUNT)}
        path = cluster.directory / "input.parquet"
        pyarrow.parquet.write_table(pyarrow.table(columns), path)
        for table in ("adopted", "loaded"):
            connection.execute(f"CREATE TABLE {table} ({' int, '.join(columns)} int) WITH (auto_compaction = false)")
        connection.execute(f"ALTER TABLE adopted ADD FILES '{path}'")
        condition = " AND ".join(f"c{index} = 0" for index in range(1, 9))
        failures = []
        for statement in (f"COPY loaded FROM '{path}' (FORMAT parquet)", f"SELECT * FROM adopted WHERE {condition}",
                          f"UPDATE adopted SET c0 = 9 WHERE {condition}"):
            try:
                connection.execute(statement)
            except psycopg.errors.OutOfMemory as error:
                print(error)
                failures.append(statement.split()[0])
        expect_equal(failures, [], "statements refused with 53200")


run_case(check_wide_file)
