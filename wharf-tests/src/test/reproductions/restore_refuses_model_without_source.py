"""`restore --erasures-from` refuses an ordinary dbt run with a model that reads no table, such as a rolling calendar with an integer date key.

The statements are dbt's. Control: the calendar keeps its first day.
"""
from _restore import is_restore_refused
from harness import IS_CONTROL, expect_equal, run_case


def list_run_statements(first_day: int) -> list[str]:
    query = f"SELECT date '2027-01-01' + g AS day, to_char(date '2027-01-01' + g, 'YYYYMMDD')::int AS date_key FROM generate_series({first_day}, 365) g"
    return ["BEGIN", f"CREATE TABLE calendar__dbt_tmp AS {query}", "ALTER TABLE IF EXISTS calendar RENAME TO calendar__dbt_backup",
            "ALTER TABLE calendar__dbt_tmp RENAME TO calendar", "COMMIT", "DROP TABLE IF EXISTS calendar__dbt_backup"]


BEFORE = ["CREATE ERASE DOMAIN customer AS bigint", "CREATE TABLE shipments (customer_id bigint) WITH (erase_key = 'customer_id', erase_domain = 'customer')",
          "INSERT INTO shipments VALUES (1001), (1002)", *list_run_statements(0)]
AFTER = ["INSERT INTO shipments VALUES (1003)", "ERASE FROM DOMAIN customer WHERE VALUE = 1002", *list_run_statements(0 if IS_CONTROL else 1)]

run_case(lambda: expect_equal(is_restore_refused(BEFORE, AFTER), False, "refusal of the restore"))
