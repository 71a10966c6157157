"""After the manual's rebuild, the privacy guide's proof says `purged` while the table's live file holds the customer."""
import time
import pyarrow.parquet
from _store_tools import Nodes, create_directory, fetch_rows
from harness import IS_CONTROL, expect_equal, run_case


def check_proof() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        nodes.start_node("coordinator", 0, directory / "store")
        connection = nodes.connect()
        connection.execute("CREATE TABLE shipments (shipment_id bigint, customer_id bigint, recipient_name text)"
                           " WITH (erase_key = 'customer_id', index_columns = 'customer_id', purge_deadline_days = 30, auto_compaction = false)")
        connection.execute("INSERT INTO shipments VALUES (1, 42, 'Recipient A'), (2, 43, 'Recipient B'), (3, 42, 'Recipient A')")
        if not IS_CONTROL:
            connection.execute("CREATE TABLE rebuilt (LIKE shipments INCLUDING ALL)")
            connection.execute("INSERT INTO rebuilt SELECT * FROM shipments")
        connection.execute("ERASE FROM shipments WHERE customer_id IN (42)")
        version = fetch_rows(connection, "SELECT max(last_sequence) FROM system.erasures WHERE table_name = 'shipments'")[0][0]
        for statement in (["OPTIMIZE shipments PURGE", "VACUUM shipments"] if IS_CONTROL else
                          ["BEGIN", "ERASE FROM rebuilt LIKE shipments", "DROP TABLE shipments", "ALTER TABLE rebuilt RENAME TO shipments", "COMMIT"]):
            connection.execute(statement)
        query = ("SELECT state, purged_at <= purge_deadline FROM system.erasures"
                 f" WHERE table_name = 'shipments' AND {version} BETWEEN first_sequence AND last_sequence")
        deadline = time.monotonic() + 25
        while {state for state, _ in fetch_rows(connection, query)} != {"purged"}:
            if time.monotonic() > deadline:
                return
            time.sleep(0.5)
        print(fetch_rows(connection, "SELECT table_name, first_sequence, last_sequence, state, purge_deadline::text FROM system.erasures"))
        files = [str(path.relative_to(directory)) for path in (directory / "store/data").rglob("*.parquet")
                 if "Recipient A" in str(pyarrow.parquet.ParquetFile(path).read().to_pydict())]
        expect_equal(files, [], f"files with the erased customer while the proof is {fetch_rows(connection, query)}")


run_case(check_proof)
