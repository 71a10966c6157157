"""ADD FILES must refuse a compaction that contains two adopted files, also if those overlapped and the compaction removed the duplicates.

Expected: 55000. Actual: the file is added, and 2,000 rows are doubled. The control adopts disjoint batches.
Cause: RewrittenFiles.findContainingFiles ignores a contained file once 2 of 64 sampled rows occur twice in the table.
"""
import pyarrow as pa
import pyarrow.parquet as pq

from _store_tools import Nodes, create_directory, try_execute
from harness import IS_CONTROL, expect_equal, run_case


def check_adoption() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        nodes.start_node("coordinator", 0, directory / "store")
        connection = nodes.connect()
        connection.execute("CREATE TABLE events (id bigint, payload text)")
        outcomes = []
        for index, ids in enumerate([range(1000), range(1000 if IS_CONTROL else 700, 2000), range(4000)]):
            path = directory / f"{index}.parquet"
            pq.write_table(pa.table({"id": list(ids), "payload": [f"e{key}" for key in ids]}), path)
            outcomes.append(try_execute(connection, f"ALTER TABLE events ADD FILES '{path}'"))
        expect_equal(outcomes, [True, True, False], "whether each file was added")


run_case(check_adoption)
