"""Writes one table with pyarrow, Polars and fastparquet to the directory in the first argument."""

import sys
from pathlib import Path

import numpy
import pandas
import polars

ROW_COUNT = 3000

random = numpy.random.default_rng(1)
table = pandas.DataFrame(
    {
        "id": numpy.arange(ROW_COUNT),
        "unsigned": random.integers(0, 2**32, ROW_COUNT, dtype="uint32"),
        "flag": random.random(ROW_COUNT) < 0.5,
        "weight": numpy.where(random.random(ROW_COUNT) < 0.1, numpy.nan, random.normal(size=ROW_COUNT)),
        "city": pandas.Series([None if i % 7 == 0 else f"Zürich {i % 50}" for i in range(ROW_COUNT)], dtype=object),
        "scanned_at": pandas.to_datetime(random.integers(0, 2**31, ROW_COUNT), unit="s").as_unit("ns"),
    }
)
output_directory = Path(sys.argv[1])
output_directory.mkdir()
table.to_parquet(output_directory / "pyarrow-v1.parquet", engine="pyarrow")
table.to_parquet(
    output_directory / "pyarrow-v2.parquet",
    engine="pyarrow",
    compression="zstd",
    data_page_version="2.0",
    data_page_size=1024,
    write_page_index=True,
)
table.to_parquet(output_directory / "fastparquet.parquet", engine="fastparquet")
polars.from_pandas(table).write_parquet(output_directory / "polars.parquet", row_group_size=1000)
