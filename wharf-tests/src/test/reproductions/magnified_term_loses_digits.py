"""A numeric term near 1e-16 gives wrong digits if a column, several constants or a subquery's sum magnify its rounding error."""
import math

import psycopg

from harness import IS_CONTROL, Cluster, Violation, run_case

AGE = 3.5 if IS_CONTROL else 35.5
FACTOR = 10 if IS_CONTROL else 100_000
TERM = math.exp(-AGE)
SCALED_TERM = TERM * FACTOR**3
CASES = [
    (f"SELECT round(exp(-age) * {FACTOR} * {FACTOR} * {FACTOR}, 4) FROM t", SCALED_TERM),
    ("SELECT round(sum(exp(-age) * factor), 4) FROM t", SCALED_TERM),
    ("SELECT round(weight * factor, 4) FROM (SELECT exp(-age) AS weight, factor FROM t) w", SCALED_TERM),
    ("SELECT round(weight * factor, 4) FROM (SELECT exp(-age) + exp(-age) AS weight, factor FROM t) w", 2 * SCALED_TERM),
    ("SELECT round(ln(sum(exp(-age) + exp(-age))), 4) FROM t", math.log(2 * TERM)),
    ("SELECT count(*) FROM t WHERE exp(-age)::float8 * 1e15 > 0.39", int(TERM > 3.9e-16)),
    ("SELECT count(*) FROM t WHERE exp(-age) < 3.9e-16", int(TERM < 3.9e-16)),
    ("WITH RECURSIVE r (x, n) AS (SELECT 1.0, 1 UNION ALL SELECT x * 0.9, n + 1 FROM r WHERE n < (SELECT age * 12 FROM t))"
     " SELECT least(count(*), 1) FROM r WHERE x < 1e-17", int(0.9 ** (AGE * 12 - 1) < 1e-17)),
]


def check_digits() -> None:
    failures = []
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE t (age numeric(6, 2), factor bigint)")
        connection.execute(f"INSERT INTO t VALUES ({AGE}, {FACTOR**3})")
        for query, expected in CASES:
            try:
                actual = float(connection.execute(query).fetchone()[0])
            except psycopg.errors.NumericValueOutOfRange:
                continue
            if abs(actual - expected) > 0.001:
                failures.append(f"{query}: expected {expected}, got {actual}")
    if failures:
        raise Violation("results are neither correct nor refused:\n" + "\n".join(failures))


run_case(check_digits)
