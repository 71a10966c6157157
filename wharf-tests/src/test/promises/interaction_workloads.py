"""Clients that combine features: driver batches, savepoints, rebuilds, erasures, cursors and ADD FILES."""

import hashlib
import os
import random
import shutil
import socket
import struct
import time
import uuid

import psycopg
import pyarrow
import pyarrow.parquet

import schema
from session import Session, is_outcome_unknown
from workloads import Client

ADOPTED_QUERY = "SELECT file_id, count(*), count(DISTINCT row_id), sum(row_id) FROM rebuilt.adopted GROUP BY 1"
FINAL_QUERIES = {
    "final_parts": "SELECT token, 'insert', part FROM batch_parts UNION ALL SELECT token, 'upsert', part FROM batch_upserts"
    " WHERE row_key <> 'shared' UNION ALL SELECT token, 'claim', 0 FROM batch_claims",
    "final_update_counts": "SELECT row_id, update_count FROM batch_counters ORDER BY 1",
    "parcel_read": schema.PARCELS_QUERY,
    "adopted_read": ADOPTED_QUERY,
}
INSERT_PART = "INSERT INTO batch_parts VALUES (%s, %s, %s)"
UPSERT_PART = """INSERT INTO batch_upserts VALUES (%s, %s, %s, %s)
    ON CONFLICT (row_key) DO UPDATE SET token = excluded.token, quantity = excluded.quantity"""
# Each of these has another parameter type in psycopg, which then sends a Parse inside the batch.
QUANTITIES = (1, 1, None, 40_001, 1 << 40)


def compute_customer_secret(customer_id):
    return uuid.UUID(hashlib.md5(f"customer {customer_id}".encode()).hexdigest())


def encode_message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


class InteractionClient(Client):
    # Transactions of batches. The record lists each write that was acknowledged and not rolled back.

    def bind_without_execute(self):
        """Sends Parse, Bind and Sync for a query, as a driver does to open a cursor, and raises the server's error."""
        messages = (
            encode_message(b"P", b"\0SELECT * FROM batch_counters\0\0\0")
            + encode_message(b"B", b"unfetched\0\0" + bytes(6))
            + encode_message(b"S")
        )
        error = None
        try:
            with socket.socket(fileno=os.dup(self.session.connection.fileno())) as duplicate:
                duplicate.settimeout(90)
                duplicate.sendall(messages)
                with duplicate.makefile("rb") as stream:
                    kind = None
                    while kind != b"Z":
                        kind, length = struct.unpack("!ci", stream.read(5))
                        body = stream.read(length - 4)
                        if kind == b"E":
                            fields = {field[:1]: field[1:].decode() for field in body.split(b"\0")}
                            error = psycopg.errors.lookup(fields[b"C"])(fields[b"M"])
        except (OSError, struct.error) as cause:
            error = error or psycopg.OperationalError(f"the connection was lost: {cause}")
        if error:
            # libpq has not seen the failed transaction, so the connection is not reused.
            self.session.connection.close()
            raise error

    def run_batch_transaction(self, token, form, details):
        session = self.session

        def run_step(action):
            """Imitates pgjdbc's autosave=always in the form "savepoint", which continues after an error."""
            if form != "savepoint":
                details["parts"] += action()
                return
            try:
                session.execute("SAVEPOINT autosave")
                details["parts"] += action()
            except psycopg.Error as error:
                if is_outcome_unknown(error) or error.sqlstate == "57P01":
                    raise
                details["caught_errors"].append(error.sqlstate)
                try:
                    session.execute("ROLLBACK TO autosave")
                except psycopg.Error as rollback_error:
                    raise rollback_error if is_outcome_unknown(rollback_error) else error

        def insert_claim():
            statement = f"INSERT INTO batch_claims VALUES ({self.get_time_slot(1)}, '{token}') ON CONFLICT DO NOTHING"
            return [["claim", 0]] * session.execute(statement).rowcount

        def insert_parts(parts):
            cursor = session.execute_batch(INSERT_PART, [(token, part, random.choice(QUANTITIES)) for part in parts])
            details["row_counts"].append([cursor.rowcount, len(parts)])
            return [["insert", part] for part in parts]

        def upsert_parts(parts):
            rows = [(f"{token} {part}", token, part, random.choice(QUANTITIES)) for part in parts]
            rows.insert(random.randrange(len(rows)), ("shared", token, 0, 1))
            details["row_counts"].append([session.execute_batch(UPSERT_PART, rows).rowcount, len(rows)])
            return [["upsert", part] for part in parts]

        def exceed_timeout():
            session.execute(
                f"INSERT INTO batch_parts VALUES ('{token}', 99, 1); SET LOCAL statement_timeout = '200ms'"
            )
            session.execute("SELECT pg_sleep(5)")
            return [["insert", 99]]

        session.execute("BEGIN")
        if random.random() < 0.5:
            run_step(insert_claim)
        run_step(lambda: insert_parts([0]))
        run_step(lambda: upsert_parts(range(6)))
        if form == "update":
            row_id = random.randrange(schema.BATCH_COUNTER_COUNT)
            session.execute(f"UPDATE batch_counters SET update_count = update_count + 1 WHERE row_id = {row_id}")
            details.update(updated_row=row_id, update_end=time.monotonic())
        time.sleep(random.uniform(0, 0.4))
        if form == "portal":
            self.bind_without_execute()
        else:
            if form == "savepoint":
                run_step(exceed_timeout)
            run_step(lambda: random.choice((insert_parts, upsert_parts))(range(6, 12)))
        details["commit_start"] = time.monotonic()
        return session.execute("COMMIT").statusmessage

    def write_batches(self, forms):
        for step in self.generate_steps(0.6):
            token, form = f"{self.name}-{step}", random.choice(forms)
            details = {"parts": [], "row_counts": [], "caught_errors": []}
            self.session.record_request(
                "batch", lambda: self.run_batch_transaction(token, form, details), token=token, form=form, details=details
            )

    # The table `parcels`. Customers are erased in the order 1, 2, ..., while it is rebuilt and purged.

    def erase_parcels(self):
        customer_id = 1
        for step in self.generate_steps(1.5):
            statements = [
                f"ERASE FROM rebuilt.parcels WHERE customer_id = {customer_id}",
                f"INSERT INTO rebuilt.erased_customers VALUES ({customer_id})",
            ]
            if self.commit_statements("parcel_erase", step, statements, customer_id=customer_id) is not None:
                erased_id = random.choice((customer_id, random.randint(1, customer_id)))
                self.session.record_statement(
                    "parcel_reinsert", f"INSERT INTO rebuilt.parcels {schema.format_parcels(erased_id, erased_id)}"
                )
                customer_id += 1

    def execute_until_success(self, kind, statement):
        while self.session.record_statement(kind, statement)["outcome"] != "ok":
            time.sleep(0.5)

    def swap_parcels(self, form):
        """The form "dbt" fills the new table with all customers, including the erased ones."""
        like = [
            "CREATE TABLE rebuilt.parcels_new (LIKE rebuilt.parcels INCLUDING ALL)",
            "INSERT INTO rebuilt.parcels_new SELECT * FROM rebuilt.parcels",
        ]
        swap = ["DROP TABLE rebuilt.parcels", "ALTER TABLE rebuilt.parcels_new RENAME TO parcels"]
        swap = ["ERASE FROM rebuilt.parcels_new LIKE rebuilt.parcels", *swap]
        preparation, statements = {
            "like": (like, swap),
            "transaction": ([], like + swap),
            "dbt": (
                [f"CREATE TABLE rebuilt.parcels_new AS {schema.format_parcels(1, schema.PARCEL_CUSTOMER_COUNT)}"],
                [
                    "ALTER TABLE rebuilt.parcels RENAME TO parcels_old",
                    "ALTER TABLE rebuilt.parcels_new RENAME TO parcels",
                ],
            ),
        }[form]
        for statement in preparation:
            if self.session.record_statement("parcel_copy", statement)["outcome"] != "ok":
                return
            time.sleep(random.uniform(0, 2))
        script = "; ".join([*statements, *schema.PARCEL_POLICY_STATEMENTS])
        for _ in range(3):
            event = self.session.record_transaction(
                "parcel_rebuild", lambda: self.session.execute(script).rowcount, form=form
            )
            if event.get("sqlstate") != "40001":
                return

    def rebuild_parcels(self):
        for step in self.generate_steps(8):
            self.swap_parcels(("like", "dbt", "transaction")[step % 3])
            self.execute_until_success("parcel_drop", "DROP TABLE IF EXISTS rebuilt.parcels_new, rebuilt.parcels_old")
            if step % 4 == 0:
                self.purge_and_search_parcels()

    def purge_and_search_parcels(self):
        event = self.session.record_until_success("purge_state", "SELECT count(*) FROM rebuilt.erased_customers")
        erased_count = event["result"][0][0]
        self.purge_tables("rebuilt.parcels")
        query = f"""SELECT count(*), count(*) FILTER (WHERE state <> 'purged') FROM system.erasures
            WHERE table_name LIKE 'parcels%' AND first_sequence <= {event["snapshot"]}"""
        for _ in range(2):
            # Only a VACUUM of all tables completes the batches of the dropped predecessors.
            self.session.record_statement("purge", "VACUUM", statement_text="VACUUM")
            batch_count, pending_count = self.session.record_until_success("purge_state", query)["result"][0]
            if not pending_count:
                break
        erased_ids = range(1, erased_count + 1) if batch_count and not pending_count else []
        purged_ids = {*erased_ids[-40:], *random.sample(erased_ids, min(20, len(erased_ids)))}
        live_ids = {schema.PARCEL_CUSTOMER_COUNT - index for index in range(3)}
        start = time.monotonic()
        matches = self.search_store(purged_ids | live_ids, compute_customer_secret)
        self.recorder.write_event(
            "parcel_search", start, purged_ids=sorted(purged_ids), live_ids=sorted(live_ids), matches=matches
        )

    def read_parcels(self, user):
        """The owner and the analyst send the same text, so that an automatic view of one could serve the other."""
        session = self.session = Session(self.cluster, self.recorder, user=user)

        def read_pinned_snapshot():
            session.fetch_rows("SELECT count(*) FROM rebuilt.erased_customers")
            time.sleep(random.uniform(0, 1.5))
            return session.fetch_rows(schema.PARCELS_QUERY)

        for _ in self.generate_steps(0.4):
            if random.random() < 0.15:
                begin = "BEGIN ISOLATION LEVEL REPEATABLE READ"
                session.record_transaction("parcel_read", read_pinned_snapshot, begin, user=user)
            else:
                session.record_query("parcel_read", schema.PARCELS_QUERY, user=user)

    def fetch_slowly(self):
        """Returns the ids of a FETCH whose rows the client does not read in time, or None after 57014."""
        connection, ids, error = self.session.connection.pgconn, [], None
        connection.send_query(b"FETCH 15000 FROM parcels")
        connection.flush()
        time.sleep(3)
        while result := connection.get_result():
            ids += [int(result.get_value(row, 0)) for row in range(result.ntuples)]
            if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
                error = error or psycopg.errors.error_from_result(result)
        if error and error.sqlstate != "57014":
            raise error if error.sqlstate else psycopg.OperationalError(str(error))
        return None if error else ids

    def read_cursor(self, form, fetches):
        """Appends [start, first id, last id, is_contiguous] to `fetches`, and returns whether the cursor reached its end."""
        session = self.session

        def record_fetch(start, ids):
            if ids:
                fetches.append([start, ids[0], ids[-1], ids == list(range(ids[0], ids[-1] - 1, -1))])

        if form == "timeout":
            session.execute("SET statement_timeout = '2s'")
        session.execute("BEGIN")
        session.execute(
            f"""DECLARE parcels CURSOR {"" if form == "transaction" else "WITH HOLD"} FOR
            SELECT parcel_id, customer_id, repeat('x', {1000 if form == "timeout" else 10})
            FROM rebuilt.parcels ORDER BY 1 DESC"""
        )
        if form != "transaction":
            session.execute("COMMIT")
        has_timed_out = False
        if form == "timeout":
            start, ids = time.monotonic(), self.fetch_slowly()
            record_fetch(start, ids)
            has_timed_out = ids is None
        while True:
            start = time.monotonic()
            try:
                ids = [row[0] for row in session.fetch_rows("FETCH 3000 FROM parcels")]
            except psycopg.Error as error:
                if has_timed_out and error.sqlstate in ("34000", "55000", "57014"):
                    return False
                raise
            if not ids:
                return True
            record_fetch(start, ids)
            time.sleep(0.3)

    def read_cursors(self):
        for step in self.generate_steps(1):
            form, fetches = ("transaction", "hold", "transaction", "hold", "timeout")[step % 5], []
            self.session.record_request("cursor", lambda: self.read_cursor(form, fetches), form=form, fetches=fetches)
            self.session.close()

    # The table `adopted`. Two clients add one directory again and again, while it is changed and rebuilt.

    def add_files(self):
        directory = self.cluster.adopted_directory
        spelling = random.choice((f"{directory}/", f"{directory}/./", f"{directory}/*.parquet"))
        return self.session.record_statement("add_files", f"ALTER TABLE rebuilt.adopted ADD FILES '{spelling}'")

    def publish_files(self):
        copy_directory = self.cluster.directory / "copies"
        copy_directory.mkdir()
        for file_id in self.generate_steps(3):
            row_ids = range(file_id * schema.ADOPTED_ROW_COUNT, (file_id + 1) * schema.ADOPTED_ROW_COUNT)
            columns = {"row_id": row_ids, "file_id": [file_id] * len(row_ids)}
            temporary_path, path = copy_directory / "next", self.cluster.adopted_directory / f"{file_id}.parquet"
            pyarrow.parquet.write_table(pyarrow.table(columns), temporary_path)
            start = time.monotonic()
            temporary_path.rename(path)
            self.recorder.write_event("file", start, file_id=file_id)
            if self.add_files()["outcome"] != "ok":
                continue
            if file_id % 2:
                statement = f"DELETE FROM rebuilt.adopted WHERE file_id = {file_id} AND mod(row_id, 2) = 0"
                self.commit_statements("adopted_delete", file_id, [statement], file_id=file_id)
            if file_id % 3 == 0:
                copy_path = shutil.copy(path, copy_directory / f"copy-{file_id}.parquet")
                self.session.record_statement("add_copy", f"ALTER TABLE rebuilt.adopted ADD FILES '{copy_path}'")

    def repeat_adoption(self):
        rebuild = """CREATE TABLE rebuilt.adopted_new (LIKE rebuilt.adopted INCLUDING ALL);
            INSERT INTO rebuilt.adopted_new SELECT * FROM rebuilt.adopted;
            DROP TABLE rebuilt.adopted; ALTER TABLE rebuilt.adopted_new RENAME TO adopted"""
        for step in self.generate_steps(2):
            if any(self.cluster.adopted_directory.iterdir()):
                self.add_files()
            if step % 8 == 4:
                self.session.record_statement("adopted_optimize", "OPTIMIZE rebuilt.adopted")
            elif step % 8 == 0:
                self.session.record_transaction("adopted_rebuild", lambda: self.session.execute(rebuild).rowcount)

    def read_adopted(self):
        for _ in self.generate_steps(1):
            self.session.record_query("adopted_read", ADOPTED_QUERY)

    def read_final_state(self):
        for coordinator in self.cluster.coordinators:
            self.session = Session(self.cluster, self.recorder, coordinator)
            for kind, query in FINAL_QUERIES.items():
                self.session.record_until_success(kind, query)
        super().read_final_state()


def list_interaction_clients():
    return [
        *2 * [(InteractionClient.write_batches, ("parse", "parse", "portal", "savepoint", "update"))],
        (InteractionClient.write_batches, ("parse", "update", "update")),
        (InteractionClient.erase_parcels,),
        (InteractionClient.rebuild_parcels,),
        (InteractionClient.read_parcels, "wharf"),
        (InteractionClient.read_parcels, "analyst"),
        (InteractionClient.read_cursors,),
        (InteractionClient.publish_files,),
        (InteractionClient.repeat_adoption,),
        (InteractionClient.read_adopted,),
    ]
