"""A COPY of a wide Parquet file that works on a new worker also works once queries have filled its cache."""
import tempfile

import numpy
import pyarrow
import pyarrow.parquet
from harness import IS_CONTROL, Cluster, expect_equal, run_case
from _guards import try_execute

COLUMN_COUNT = 61
ROW_COUNT = 100_000


def check_copy() -> None:
    with Cluster("--worker-heap=384m", "--coordinator-heap=512m", coordinators=1, workers=1) as cluster, tempfile.TemporaryDirectory() as directory:
        generator = numpy.random.default_rng(1)
        names = [f"c{index}" for index in range(COLUMN_COUNT)]
        pyarrow.parquet.write_table(pyarrow.table({name: generator.integers(0, 1 << 40, ROW_COUNT) for name in names}), f"{directory}/a.parquet")
        connection = cluster.connect()
        connection.execute(f"CREATE TABLE wide ({', '.join(name + ' bigint' for name in names)}) WITH (auto_compaction = false)")
        outcomes = []
        for _ in range(6):
            outcomes.append(try_execute(connection, f"COPY wide FROM '{directory}/a.parquet' (FORMAT parquet)"))
            for _ in range(0 if IS_CONTROL else 2):
                connection.execute(f"SELECT max(greatest({', '.join(names)})) FROM wide WHERE random() < 2")
        expect_equal(outcomes, ["ok"] * 6, "outcomes of six equal COPY statements")


run_case(check_copy)
