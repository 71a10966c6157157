"""`N'...'` and the elements of `ARRAY(subquery)` lack the type `char(n)`, so comparisons do not ignore trailing spaces."""
from _cases import SqlCase, check_cases
from harness import run_case

SETUP_STATEMENTS = [
    "CREATE TABLE depots (code char(3), label varchar(10))",
    "INSERT INTO depots VALUES ('a', 'a ')",
]
CASES = [SqlCase(f"SELECT {expression} FROM depots", f"SELECT {control_expression} FROM depots", [(True,)])
         for expression, control_expression in [
             ("label = N'a'", "label = 'a'::bpchar"),
             ("label = ANY (ARRAY(SELECT code FROM depots))", "label = ANY (ARRAY(SELECT code FROM depots)::bpchar[])"),
         ]]

if __name__ == "__main__":
    run_case(lambda: check_cases(SETUP_STATEMENTS, CASES))
