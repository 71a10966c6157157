"""An IN list that mixes char(n) with text or varchar treats trailing spaces differently from PostgreSQL."""
from harness import IS_CONTROL, Cluster, Violation, run_case

PADDED = "a" if IS_CONTROL else "a "
CASES = [
    ("variable_code IN ('a'::char(3), 'b'::char(3))", 1 if IS_CONTROL else 0),
    (f"fixed_code IN ('{PADDED}'::text, 'b'::text)", 1),
]


def check_in_lists() -> None:
    failure_count = 0
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE codes (variable_code varchar(3), fixed_code char(3))")
        connection.execute(f"INSERT INTO codes VALUES ('{PADDED}', 'a')")
        for predicate, expected in CASES:
            actual = connection.execute(f"SELECT count(*) FROM codes WHERE {predicate}").fetchone()[0]
            if actual != expected:
                failure_count += 1
                print(f"{predicate}: expected {expected} rows, got {actual}")
    if failure_count:
        raise Violation(f"{failure_count} of {len(CASES)} counts are wrong")


run_case(check_in_lists)
