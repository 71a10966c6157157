"""`restore --erasures-from` must not refuse a model without customers, whose `id` column is unrelated to the erase key `id`.

One UPDATE of `customers` reads `promotions`, a rebuild removes promotion 42, and customer 42 is erased.
Control: the column of `promotions` has the name `promotion_id`.
"""
from _store_tools import Nodes, create_directory, run_wharf
from _wire import run_statements
from harness import IS_CONTROL, expect_equal, run_case

COLUMN = "promotion_id" if IS_CONTROL else "id"
QUERY = f"SELECT g::bigint {COLUMN}, 'promotion' || g title FROM campaigns WHERE g >= %d"


def check_restore() -> None:
    with create_directory() as directory:
        with Nodes(directory) as nodes:
            nodes.start_node("coordinator", 0, directory / "store")
            with nodes.connect() as connection:
                run_statements(connection, "CREATE TABLE campaigns AS SELECT generate_series(1, 100) g", f"CREATE TABLE promotions AS {QUERY % 1}",
                               "CREATE TABLE customers WITH (erase_key = 'id') AS SELECT g::bigint id, 70 promotion, '' offer FROM generate_series(40, 45) g")
                run_wharf("backup", "--store", directory / "store", "--to", directory / "backup", check=True)
                run_statements(connection, f"UPDATE customers SET offer = title FROM promotions p WHERE p.{COLUMN} = promotion",
                               f"BEGIN; CREATE TABLE rebuilt AS {QUERY % 50}; ALTER TABLE promotions RENAME TO replaced; ALTER TABLE rebuilt RENAME TO promotions; COMMIT",
                               "DROP TABLE replaced", "ERASE FROM customers WHERE id = 42")
        result = run_wharf("restore", "--from", directory / "backup", "--store", directory / "restored", "--erasures-from", directory / "store")
        expect_equal("was rebuilt without keys that were erased" in result.stderr, False, "refusal of the rebuilt table")
        result.check_returncode()


run_case(check_restore)
