"""`char(n)` loses its padding in CASE and COALESCE, and its comparison rules beside text in IN and in `= ANY (array)`."""
from _cases import SqlCase, check_cases
from harness import run_case

SETUP_STATEMENTS = [
    "CREATE TABLE depots (code char(4), label varchar(10), labels varchar(10)[])",
    """INSERT INTO depots VALUES ('ab', 'ab  ', '{"ab  "}')""",
]
CASES = [SqlCase(f"SELECT {expression} FROM depots", f"SELECT {control_expression} FROM depots", [(value,)])
         for expression, control_expression, value in [
             ("concat(coalesce(code, ''), '|')", "concat(coalesce(code, code), '|')", "ab  |"),
             ("CASE WHEN code <> 'x' THEN code END", "CASE WHEN code <> 'x' THEN code ELSE code END", "ab  "),
             ("code IN (label, 'x'::text)", "code IN (label::char(4), 'x'::char(4))", True),
             ("code = ANY (labels)", "code = labels[1]::char(4)", True),
         ]]

if __name__ == "__main__":
    run_case(lambda: check_cases(SETUP_STATEMENTS, CASES))
