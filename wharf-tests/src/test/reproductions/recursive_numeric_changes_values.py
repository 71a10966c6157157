"""WITH RECURSIVE makes an exact `numeric` column inexact at scale 16: its text gains 16 zeros, and further digits are rounded."""
import psycopg

from harness import IS_CONTROL, Cluster, Violation, run_case

if IS_CONTROL:
    NUMBERS = "WITH r(n) AS (SELECT n FROM seeds UNION ALL SELECT n + 1 FROM seeds UNION ALL SELECT n + 2 FROM seeds)"
    RATES = "WITH r(i, rate) AS (SELECT 1, rate + 0 FROM seeds UNION ALL SELECT 2, rate + 1 FROM seeds)"
else:
    NUMBERS = "WITH RECURSIVE r(n) AS (SELECT n + 0 FROM seeds UNION ALL SELECT n + 1 FROM r WHERE n < 3)"
    RATES = "WITH RECURSIVE r(i, rate) AS (SELECT 1, rate + 0 FROM seeds UNION ALL SELECT i + 1, rate + 1 FROM r WHERE i < 2)"
CASES = [
    (f"{NUMBERS} SELECT 'H' || n FROM r ORDER BY n", ["H1", "H2", "H3"]),
    (f"{NUMBERS} DELETE FROM hubs WHERE code NOT IN (SELECT 'H' || n FROM r) RETURNING code", ["H9"]),
    (f"{RATES} SELECT rate::text FROM r ORDER BY i", ["0.12345678901234567891", "1.12345678901234567891"]),
]


def list_failures(connection: psycopg.Connection) -> list[str]:
    connection.execute("CREATE TABLE seeds (n numeric(10,0), rate numeric(24,20))")
    connection.execute("INSERT INTO seeds VALUES (1, 0.12345678901234567891)")
    connection.execute("CREATE TABLE hubs (code text)")
    connection.execute("INSERT INTO hubs VALUES ('H1'), ('H2'), ('H3'), ('H9')")
    failures = []
    for statement, expected in CASES:
        try:
            actual = [row[0] for row in connection.execute(statement)]
        except (psycopg.errors.FeatureNotSupported, psycopg.errors.NumericValueOutOfRange):
            continue
        if actual != expected:
            failures.append(f"{statement}\n  expected {expected}, got {actual}")
    return failures


def check_recursions() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        if failures := list_failures(connection):
            raise Violation("\n".join(failures))


if __name__ == "__main__":
    run_case(check_recursions)
