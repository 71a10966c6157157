"""A plain `numeric` column keeps 9 fractional digits of a quotient, and does not record that it rounded. See docs/functions.md."""
from _cases import SqlCase, check_cases
from harness import run_case

SETUP_STATEMENTS = [
    "CREATE TABLE rates (id integer, charge numeric(12, 2), weight integer, rate numeric, declared_rate numeric(30, 16))",
    "INSERT INTO rates VALUES (1, 10, 3), (2, 49999999.99, 50000000)",
    "UPDATE rates SET rate = charge / weight, declared_rate = charge / weight",
    "INSERT INTO rates VALUES (3, 10, 3, 3.333333333, 3.333333333)",
]
CASES = [SqlCase(query.format("rate"), query.format("declared_rate"), rows) for query, rows in [
    ("SELECT id FROM rates WHERE {} = charge / weight ORDER BY id", [(1,), (2,)]),
    ("SELECT count(*) FROM (SELECT id, {} FROM rates EXCEPT SELECT id, charge / weight FROM rates) s", [(1,)]),
]]

if __name__ == "__main__":
    run_case(lambda: check_cases(SETUP_STATEMENTS, CASES))
