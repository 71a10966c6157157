"""Wharf refuses some interval literals that PostgreSQL reads, and reads some that it refuses."""
import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case

CASES = [  # The literal, its control and PostgreSQL's outcome.
    ("'1 2' DAY TO HOUR", "'1 day 2' DAY TO HOUR", "1 day 02:00:00"),
    ("'100 2 mons'", "'100 2 mons' DAY", "22007"),
    ("'1h-3- 5'", "'1h 3h'", "22007"),
]


def check_literals() -> None:
    differing_literals = []
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        for literal, control_literal, expected in CASES:
            try:
                outcome = connection.execute(f"SELECT (INTERVAL {control_literal if IS_CONTROL else literal})::text").fetchone()[0]
            except psycopg.DataError as error:
                outcome = error.sqlstate
            if outcome != expected:
                differing_literals.append(literal)
    expect_equal(len(differing_literals), 0, "literals that differ from PostgreSQL")


run_case(check_literals)
