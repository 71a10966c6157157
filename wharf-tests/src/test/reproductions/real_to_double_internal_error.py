"""TRY_CAST of a `real` to `double precision`, and every conversion of `real[]` to `double precision[]`, raise XX000."""
from _cases import SqlCase, check_cases
from harness import run_case

SETUP_STATEMENTS = [
    "CREATE TABLE real_parcels (weight real, sizes real[])",
    "INSERT INTO real_parcels VALUES (1.5, '{1.5,2.25}')",
    "CREATE TABLE double_parcels (weight double precision, sizes double precision[])",
    "INSERT INTO double_parcels VALUES (1.5, '{1.5,2.25}')",
]
EXPECTED_VALUES = {
    "TRY_CAST(weight AS double precision)": 1.5,
    "sizes::double precision[]": [1.5, 2.25],
    "weight * 1.5 = ANY (sizes)": True,
    "array_position(sizes, 2.25::double precision)": 2,
    "sizes || (weight * 2)": [1.5, 2.25, 3.0],
}
CASES = [SqlCase(f"SELECT {expression} FROM real_parcels", f"SELECT {expression} FROM double_parcels", [(value,)])
         for expression, value in EXPECTED_VALUES.items()]

if __name__ == "__main__":
    run_case(lambda: check_cases(SETUP_STATEMENTS, CASES))
