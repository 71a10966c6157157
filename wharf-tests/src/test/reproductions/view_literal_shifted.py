"""A view returns other rows than its own query, because CREATE VIEW rewrites a date literal to another day."""
from _cases import SqlCase, check_cases
from harness import IS_CONTROL, run_case

DATE_QUERY = "SELECT id FROM contracts WHERE '2024-01-01' BETWEEN valid_from AND coalesce(valid_to, now())"
TIMESTAMP_QUERY = "SELECT id FROM contracts WHERE '2024-01-01' BETWEEN signed_at AND now()"
SETUP_STATEMENTS = [
    "CREATE TABLE contracts (id integer, valid_from date, valid_to date, signed_at timestamp)",
    "INSERT INTO contracts VALUES (1, '2023-06-01', NULL, '2023-06-01'), (2, '2024-01-01', NULL, '2024-01-01 03:00'),"
    " (3, '2024-02-01', NULL, '2024-02-01')",
    f"SET TIME ZONE '{'UTC' if IS_CONTROL else 'America/New_York'}'",
    f"CREATE VIEW signed_contracts AS {TIMESTAMP_QUERY}",
    f"SET TIME ZONE '{'UTC' if IS_CONTROL else 'Europe/Berlin'}'",
    f"CREATE VIEW valid_contracts AS {DATE_QUERY}",
]
CASES = [SqlCase(query, query, expected_rows) for query, expected_rows in [
    (f"{DATE_QUERY} ORDER BY id", [(1,), (2,)]),
    ("SELECT id FROM valid_contracts ORDER BY id", [(1,), (2,)]),
    (f"{TIMESTAMP_QUERY} ORDER BY id", [(1,)]),
    ("SELECT id FROM signed_contracts ORDER BY id", [(1,)]),
]]

if __name__ == "__main__":
    run_case(lambda: check_cases(SETUP_STATEMENTS, CASES))
