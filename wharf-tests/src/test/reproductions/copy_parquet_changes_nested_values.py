"""COPY FROM Parquet silently stores wrong values inside lists, structs and maps."""
from datetime import datetime, timedelta, timezone

import pyarrow

from _files import Mismatches, try_statement, write_parquet
from harness import IS_CONTROL, Cluster, run_case

DURATION = timedelta(seconds=5)
INSTANT = datetime(2026, 1, 1, 12, tzinfo=timezone.utc)
# The column's type, the file's values, the expression that selects the scalar, and its expected value.
NESTED_CASES = [
    ("row(delay interval)", pyarrow.array([{"delay": DURATION}]), "(v).delay", DURATION),
    ("map(text, interval)", pyarrow.array([[("a", DURATION)]], pyarrow.map_(pyarrow.string(), pyarrow.duration("ms"))),
     "(v ->> 'a')::interval", DURATION),
    ("row(scanned timestamptz, hub varchar(8))", pyarrow.array([{"scanned": INSTANT, "hub": "Kiel"}]),
     "(v).scanned", INSTANT),
    ("timestamptz(3)[]", pyarrow.array([[INSTANT]]), "v[1]", INSTANT),
    ("text[]", pyarrow.array([[b"abc"]]), "v[1]", "abc"),
    ("row(city text)", pyarrow.array([{"city": b"abc"}]), "(v).city", "abc"),
    ("map(text, text)", pyarrow.array([[(b"k", b"abc")]], pyarrow.map_(pyarrow.binary(), pyarrow.binary())),
     "v ->> 'k'", "abc"),
]
TOP_LEVEL_CASES = [
    ("interval", pyarrow.array([DURATION]), "v", DURATION),
    ("timestamptz(3)", pyarrow.array([INSTANT]), "v", INSTANT),
    ("text", pyarrow.array([b"abc"]), "v", "abc"),
]


def check_nested_values() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection, Mismatches() as mismatches:
        connection.execute("SET TimeZone = 'America/New_York'")
        for index, case in enumerate(TOP_LEVEL_CASES if IS_CONTROL else NESTED_CASES):
            column_type, values, expression, expected = case
            path = write_parquet(cluster.directory / "input" / f"{index}.parquet", {"v": values},
                                 use_deprecated_int96_timestamps=True)
            connection.execute(f"CREATE TABLE t{index} (v {column_type})")
            if try_statement(connection, f"COPY t{index} FROM '{path}' (FORMAT parquet)"):
                actual = connection.execute(f"SELECT {expression} FROM t{index}").fetchone()[0]
                mismatches.compare_values(actual, expected, column_type)


run_case(check_nested_values)
