"""A comparison of `timestamp_column::timestamptz(p)` with a constant ignores the rounding of the cast."""
from _cases import SqlCase, check_cases
from harness import run_case

SETUP_STATEMENTS = [
    "CREATE TABLE scans (id integer, scanned_at timestamp)",
    "INSERT INTO scans VALUES (1, '2024-01-01 12:00:00.2'), (2, '2024-01-01 23:59:59.6')",
]
CASES = [SqlCase(query.format("scanned_at::timestamptz(0)"), query.format("scanned_at::timestamp(0)::timestamptz"), rows)
         for query, rows in [
             ("SELECT id FROM scans WHERE {} = '2024-01-01 12:00'", [(1,)]),
             ("SELECT id FROM scans WHERE {} IN ('2024-01-02', '2024-01-03')", [(2,)]),
             ("DELETE FROM scans WHERE {} < '2024-01-02' RETURNING id", [(1,)]),
         ]]

if __name__ == "__main__":
    run_case(lambda: check_cases(SETUP_STATEMENTS, CASES))
