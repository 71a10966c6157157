"""Usage: CATALOG_URI OUTPUT_DIRECTORY TABLE... Copies each table's rows to TABLE/rows.parquet."""

import pathlib
import sys

import pyarrow.parquet
from pyiceberg.catalog.rest import RestCatalog

catalog = RestCatalog("wharf", uri=sys.argv[1])
for table_name in sys.argv[3:]:
    output_directory = pathlib.Path(sys.argv[2], table_name)
    output_directory.mkdir(parents=True)
    rows = catalog.load_table(("public", table_name)).scan().to_arrow()
    pyarrow.parquet.write_table(rows, output_directory / "rows.parquet")
