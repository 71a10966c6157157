"""CSV COPY succeeds but drops or changes rows, against its documented options."""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case

ENCODING = "UTF8" if IS_CONTROL else "UNICODE"
CASES = [
    ("a text, b text", "HEADER, EMPTY_ROWS keep", b"a,b\nx,y\n,\n" if IS_CONTROL else b"a,b,\nx,y,\n,,\n",
     [("x", "y"), (None, None)]),
    ("email text", "HEADER", (b"" if IS_CONTROL else b"Opt-outs in May\n") + b"email\nann@example.com\n",
     [("ann@example.com",)]),
    ("hub text", f"ENCODING '{ENCODING}'", b"BER\nHAM\nKEL\nOSL\n", [("BER",), ("HAM",), ("KEL",), ("OSL",)]),
    ("hub text", f"HEADER, ENCODING '{ENCODING}'", b"hub\nKEL\nOSL\n", [("KEL",), ("OSL",)]),
]


def check_csv_rows() -> None:
    failure_count = 0
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        for index, (columns, options, content, expected) in enumerate(CASES):
            connection.execute(f"CREATE TABLE t{index} ({columns})")
            try:
                with connection.cursor().copy(f"COPY t{index} FROM STDIN (FORMAT csv, {options})") as copy:
                    copy.write(content)
            except psycopg.DataError as error:
                print(f"refused: {error}")
                continue
            actual = connection.execute(f"SELECT * FROM t{index} ORDER BY 1").fetchall()
            if actual != expected:
                failure_count += 1
                print(f"{content!r} with {options}: expected {expected}, got {actual}")
    expect_equal(failure_count, 0, "failing cases")


run_case(check_csv_rows)
