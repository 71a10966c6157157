"""`ARRAY[a, b]::T[]` converts the elements to their common type before T, which silently changes values."""
from decimal import Decimal

from _cases import SqlCase, check_cases
from harness import run_case

SETUP_STATEMENTS = [
    "CREATE TABLE parcels (id bigint, amount numeric(12, 2), weight real, volume double precision, day date,"
    " scanned_at timestamp)",
    "INSERT INTO parcels VALUES (9007199254740993, 1234567.89, 1.5, 2.5, '2024-01-31', '2024-01-31 10:00')",
    "SET TIME ZONE 'UTC'",
    "CREATE VIEW cutoffs AS SELECT ARRAY['2024-01-01']::timestamptz[] AS array_cast,"
    " ARRAY['2024-01-01'::timestamptz] AS element_cast",
    "SET TIME ZONE 'Asia/Tokyo'",
]
CASES = [
    SqlCase("SELECT unnest(ARRAY[amount, weight]::numeric[]) FROM parcels",
            "SELECT unnest(ARRAY[amount::numeric, weight::numeric]) FROM parcels",
            [(Decimal("1234567.89"),), (Decimal("1.5"),)]),
    SqlCase("SELECT ARRAY[id, volume]::text[] FROM parcels", "SELECT ARRAY[id::text, volume::text] FROM parcels",
            [(["9007199254740993", "2.5"],)]),
    SqlCase("SELECT ARRAY[day, scanned_at]::text[] FROM parcels", "SELECT ARRAY[day::text, scanned_at::text] FROM parcels",
            [(["2024-01-31", "2024-01-31 10:00:00"],)]),
    SqlCase("SELECT extract(epoch FROM array_cast[1]) FROM cutoffs",
            "SELECT extract(epoch FROM element_cast[1]) FROM cutoffs", [(1704067200,)]),
]

if __name__ == "__main__":
    run_case(lambda: check_cases(SETUP_STATEMENTS, CASES))
