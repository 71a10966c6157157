"""Dates before 1582 shift in Parquet files that use Spark's hybrid calendar."""
import pyarrow
import pyarrow.parquet

from _files import Mismatches, try_statement
from harness import IS_CONTROL, Cluster, run_case


def check_dates() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection, Mismatches() as mismatches:
        days = [-719162, -171605] if IS_CONTROL else [-719164, -171595]
        metadata = {"org.apache.spark.version": "3.5.5"}
        if not IS_CONTROL:
            metadata |= {"org.apache.spark.legacyDateTime": "", "org.apache.spark.timeZone": "UTC"}
        path = cluster.directory / "input.parquet"
        pyarrow.parquet.write_table(pyarrow.table({"d": pyarrow.array(days, pyarrow.date32())}, metadata=metadata), path)
        for table, statement in (("copied", f"COPY copied FROM '{path}' (FORMAT parquet)"),
                                 ("adopted", f"ALTER TABLE adopted ADD FILES '{path}'")):
            connection.execute(f"CREATE TABLE {table} (d date)")
            if try_statement(connection, statement):
                rows = connection.execute(f"SELECT d::text FROM {table} ORDER BY 1").fetchall()
                mismatches.compare_values(rows, [("0001-01-01",), ("1500-03-01",)], f"{table} dates")


run_case(check_dates)
