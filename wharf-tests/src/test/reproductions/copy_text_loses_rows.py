"""COPY FROM silently drops, splits or changes rows of text and CSV input."""
import psycopg

from harness import IS_CONTROL, Cluster, Violation, run_case

# Columns, options, input, and the expected rows (None if the input must be refused).
CASES = [
    ("a, b", "FORMAT csv, HEADER", b",\n1,2\n3,4\n", [("1", "2"), ("3", "4")]),
    ("a", "FORMAT text", b"first\nMain St\r12\nlast\n", None),
    ("a", "FORMAT csv", b"first\nMain St\r12\nlast\n", None),
    ("a, b", "FORMAT csv, ON_ERROR ignore", b"1,x\n2,Main St\r12\n", [("1", "x")]),
    ("a", "FORMAT csv, ENCODING 'SJIS'", b"1\x81\x7c2\n", [("1\uff0d2",)]),
    ("a", "FORMAT csv, ENCODING 'EUC_JP'", b"1\xa1\xdd2\n", [("1\uff0d2",)]),
]
CONTROL_CASES = [
    ("a, b", "FORMAT csv, HEADER", b"x,y\n1,2\n3,4\n", [("1", "2"), ("3", "4")]),
    ("a, b", "FORMAT csv, ON_ERROR ignore", b"1,x\n2,Main St 12\n", [("1", "x"), ("2", "Main St 12")]),
    ("a", "FORMAT csv, ENCODING 'SJIS'", b"1-2\n", [("1-2",)]),
]


def check_loads():
    failures = []
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE t (a text, b text)")
        for columns, options, content, expected in CONTROL_CASES if IS_CONTROL else CASES:
            connection.execute("TRUNCATE t")
            try:
                with connection.cursor().copy(f"COPY t ({columns}) FROM STDIN ({options})") as copy:
                    copy.write(content)
            except psycopg.DataError:
                if IS_CONTROL:
                    raise
                continue
            actual = sorted(connection.execute(f"SELECT {columns} FROM t").fetchall())
            if actual != expected:
                failures.append(f"{content!r} ({options}): expected {expected or '22P04'!a}, got {actual!a}")
    if failures:
        raise Violation("; ".join(failures))


run_case(check_loads)
