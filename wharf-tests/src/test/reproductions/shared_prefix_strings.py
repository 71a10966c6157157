"""A scan of an adopted DELTA_BYTE_ARRAY column sizes its segments by the decoded strings."""
import psycopg

from _files import write_parquet
from harness import IS_CONTROL, Cluster, Violation, expect_equal, run_case


def check_scan() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        values = ["x" * 5000 + str(index) for index in range(40_000)]
        path = write_parquet(cluster.directory / "input.parquet", {"v": values}, use_dictionary=False, data_page_size=8192,
                             column_encoding={"v": "PLAIN" if IS_CONTROL else "DELTA_BYTE_ARRAY"})
        connection.execute("CREATE TABLE t (v text) WITH (auto_compaction = false)")
        connection.execute(f"ALTER TABLE t ADD FILES '{path}'")
        try:
            expect_equal(connection.execute("SELECT max(length(v)) FROM t").fetchone()[0], 5005, "longest value")
        except psycopg.errors.OutOfMemory as error:
            raise Violation(str(error)) from None


run_case(check_scan)
