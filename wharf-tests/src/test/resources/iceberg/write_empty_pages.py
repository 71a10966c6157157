"""Usage: FILE. Writes 300 lists in pages so small that the offset index has pages without rows."""

import sys

import pyarrow
import pyarrow.parquet

ids = list(range(300))
tags = [[str(row_id).rjust(60, "a")] * (row_id % 4) for row_id in ids]
pyarrow.parquet.write_table(pyarrow.table({"id": ids, "tags": tags}), sys.argv[1], data_page_size=50,
                            write_batch_size=2, write_page_index=True, row_group_size=100)
