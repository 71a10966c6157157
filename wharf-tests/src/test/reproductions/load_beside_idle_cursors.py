"""A load succeeds while idle cursors on wide adopted files hold more than the limit of the decoders' memory.

Control: the cursors are closed first.
"""
import numpy

from _files import try_statement, write_parquet
from harness import IS_CONTROL, Cluster, expect_equal, run_case

COLUMNS = [f"c{index}" for index in range(40)]
ROW_COUNT = 1_000_000
# A selective scan reads pages instead of caching whole columns, and long rows fill the cursor's buffer.
QUERY = "SELECT *, repeat(c1::text, 50000) FROM adopted WHERE c0 = 0"


def check_load() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as loader, cluster.connect() as reader:
        values = numpy.random.default_rng(1).integers(0, 1000, ROW_COUNT, dtype="int32")
        path = write_parquet(cluster.directory / "input.parquet", dict.fromkeys(COLUMNS, values), max_rows_per_page=200_000)
        for table in ("adopted", "loaded"):
            loader.execute(f"CREATE TABLE {table} ({' int, '.join(COLUMNS)} int) WITH (auto_compaction = false)")
        loader.execute(f"ALTER TABLE adopted ADD FILES '{path}'")
        reader.execute("BEGIN")
        for index in range(2):
            is_open = try_statement(reader, f"DECLARE c{index} CURSOR FOR {QUERY}; FETCH 1 FROM c{index}")
            expect_equal(is_open, True, f"success of cursor {index}")
        if IS_CONTROL:
            reader.execute("CLOSE ALL")
        expect_equal(try_statement(loader, f"COPY loaded FROM '{path}' (FORMAT parquet)"), True, "success of COPY")
        expect_equal(loader.execute("SELECT count(*) FROM loaded").fetchone()[0], ROW_COUNT, "loaded rows")
        if not IS_CONTROL:
            expect_equal(reader.execute("MOVE ALL IN c0").statusmessage, f"MOVE {(values == 0).sum() - 1}", "remaining rows")


run_case(check_load)
