"""The clients. Each runs in its own process, records what it sees, and judges nothing."""

import collections
import hashlib
import itertools
import random
import re
import shutil
import subprocess
import time
import uuid

import numpy
import psycopg

import schema
from cluster import LAUNCHER, RPC_PORT, SQL_PORT, STORE_URI, create_environment, is_listening, wait_until
from exports import DirectoryExport, S3Export, compute_csv_digest
from session import Recorder, Session

LEDGER_QUERY = """SELECT stream, count(*), sum(step) FROM transfers GROUP BY 1
    UNION ALL SELECT NULL, account_id, balance FROM accounts"""
PERSONS_QUERY = """SELECT 'contacts', person_id, count(*), sum(revision) FROM contacts {0} GROUP BY 2
    UNION ALL SELECT 'messages', person_id, count(*), sum(revision) FROM messages {0} GROUP BY 2"""
SHIPMENT_QUERIES = {
    "by_status": """SELECT status, count(*), sum(charge) FROM shipments
        WHERE ship_date >= DATE '2026-03-01' + {argument} GROUP BY 1 ORDER BY 1""",
    "by_carrier": """SELECT carrier, count(*), sum(charge) FROM shipments
        WHERE status = {argument} GROUP BY 1 ORDER BY 1""",
    "highest": "SELECT max(charge) FROM shipments WHERE ship_date = DATE '2026-03-01' + {argument}",
    "lookup": "SELECT shipment_id, status, charge FROM shipments WHERE customer_id = {argument} ORDER BY 1",
    "by_customer": """SELECT count(*), sum(row_count * total)
        FROM (SELECT count(*) AS row_count, sum(charge) AS total FROM shipments GROUP BY customer_id) customers""",
    "self_join": """SELECT count(*), sum(a.charge * b.status)
        FROM shipments a JOIN shipments b ON a.shipment_id = b.shipment_id""",
    "digest": schema.DIGEST_QUERY,
}
FINAL_QUERIES = {
    "final_inserts": "SELECT token FROM inserts",
    "final_counters": "SELECT token, number FROM counters",
    "final_claims": "SELECT token, claim_id FROM claims",
    "final_tables": "SELECT table_name FROM information_schema.tables WHERE table_schema = 'audited'",
    "final_audit": "SELECT sequence, category, action, tables FROM system.audit_log WHERE outcome = 'committed'",
    "ledger_read": LEDGER_QUERY,
}
HOT_CUSTOMER_COUNT = 3000


def compute_secret(person_id):
    """Returns 16 incompressible bytes, which therefore appear unchanged in stored objects."""
    return uuid.UUID(bytes=hashlib.sha256(f"person {person_id}".encode()).digest()[:16])


class Client:
    def __init__(self, cluster, name, origin, deadline):
        self.cluster = cluster
        self.name = name
        self.origin = origin
        self.deadline = deadline
        self.recorder = Recorder(cluster.directory, name)
        self.session = Session(cluster, self.recorder)

    def generate_steps(self, mean_pause_seconds):
        """Yields 1, 2, ... until the deadline, with a random pause before each."""
        for step in itertools.count(1):
            time.sleep(max(0, min(random.uniform(0, 2 * mean_pause_seconds), self.deadline - time.monotonic())))
            if time.monotonic() >= self.deadline:
                return
            if self.session.pinned_coordinator is None and random.random() < mean_pause_seconds / 10:
                self.session.close()
            yield step

    def get_time_slot(self, slot_seconds):
        """Returns a number that concurrent clients agree on, so that they choose the same keys."""
        return int((time.monotonic() - self.origin) / slot_seconds)

    def commit_statements(self, kind, step, statements, **fields):
        def execute_statements():
            return [self.session.execute(statement).rowcount for statement in statements]

        return self.session.commit_with_key(kind, f"{self.name}-{step}", execute_statements, **fields)

    # The ledger, whose check does not use the versions that the server reports.

    def write_transfers(self, uses_keys):
        """Commits steps 1, 2, ... of a stream, and starts a new stream if a step may be absent."""
        reader = Session(self.cluster, self.recorder)
        stream_index, step = 0, 1
        for _ in self.generate_steps(0.15):
            stream = f"{self.name[-1]}{'k' if uses_keys else 'p'}{stream_index}"
            generator = random.Random(f"{stream} {step}")
            source, target = generator.sample(range(generator.choice((6, schema.ACCOUNT_COUNT))), 2)
            amount = generator.randrange(1, 1000)
            fields = {"stream": stream, "step": step, "source": source, "target": target, "amount": amount}

            def transfer_amount():
                for account_id, delta in ((source, -amount), (target, amount)):
                    self.session.execute(
                        f"UPDATE accounts SET balance = balance + {delta} WHERE account_id = {account_id}"
                    )
                self.session.execute("INSERT INTO transfers VALUES (%s, %s)", (stream, step))

            if uses_keys:
                version = self.session.commit_with_key("transfer", f"{stream}-{step}", transfer_amount, **fields)
                outcome = "unknown" if version is None else "ok"
            else:
                outcome = self.session.record_transaction("transfer", transfer_amount, **fields)["outcome"]
            if outcome == "unknown":
                stream_index, step = stream_index + 1, 1
            elif outcome == "ok":
                step += 1
                if random.random() < 0.3:
                    reader.record_query("ledger_read", LEDGER_QUERY)

    def read_ledger(self, coordinator):
        self.session.pinned_coordinator = coordinator
        for _ in self.generate_steps(0.25):
            self.session.record_query("ledger_read", LEDGER_QUERY, is_probe=True)

    def write_inserts(self, coordinator):
        self.session.pinned_coordinator = coordinator
        for step in self.generate_steps(0.15):
            token = f"{self.name}-{step}"
            self.session.record_statement(
                "insert", f"INSERT INTO inserts VALUES ('{token}')", token=token, is_probe=True
            )

    def merge_duplicate_rows(self):
        """Sends a MERGE that must fail. If it changed a balance, the ledger would show that."""
        for _ in self.generate_steps(3):
            account_id = random.randrange(schema.ACCOUNT_COUNT)
            statement = f"""MERGE INTO accounts USING (VALUES ({account_id}), ({account_id})) s (id) ON account_id = id
                WHEN MATCHED THEN UPDATE SET balance = balance + 1"""
            self.session.record_statement("duplicate_merge", statement)

    # Isolation and unique keys.

    def write_counters(self):
        for step in self.generate_steps(0.4):
            token = f"{self.name}-{step}"

            def insert_row_count():
                row_count = self.session.fetch_rows("SELECT count(*) FROM counters")[0][0]
                self.session.execute(f"INSERT INTO counters VALUES ({row_count}, '{token}')")

            self.session.record_transaction(
                "counter", insert_row_count, "BEGIN ISOLATION LEVEL SERIALIZABLE", token=token
            )

    def write_claims(self):
        for step in self.generate_steps(0):
            claim_id, token = self.get_time_slot(0.5) + 1, f"{self.name}-{step}"
            time.sleep(max(0, self.origin + claim_id * 0.5 - time.monotonic()))
            statement = f"INSERT INTO claims VALUES ({claim_id}, '{token}')"
            self.session.record_statement("claim", statement, token=token, claim_id=claim_id)

    def write_upserts(self):
        """Overwrites all rows of one group with a token, in two batches of one transaction."""
        statement = "INSERT INTO upserts VALUES (%s, %s, %s) ON CONFLICT (row_id) DO UPDATE SET token = excluded.token"
        query = (
            "SELECT group_id, token, count(*), count(DISTINCT row_id) FROM upserts WHERE group_id = {} GROUP BY 1, 2"
        )
        for step in self.generate_steps(0.5):
            group_id, token = max(0, self.get_time_slot(2) - random.randrange(2)), f"{self.name}-{step}"
            size = schema.UPSERT_GROUP_SIZE
            rows = [(group_id * size + i, group_id, token) for i in random.sample(range(size), size)]

            def upsert_rows():
                return sum(self.session.execute_batch(statement, rows[i::2]).rowcount for i in range(2))

            self.session.record_transaction("upsert", upsert_rows, token=token, group_id=group_id)
            self.session.record_query("upsert_read", query.format(group_id), group_id=group_id)

    # The shipments table. Every write has a key, so the version of each is known.

    def merge_shipments(self):
        for step in self.generate_steps(4):
            offset, delta, residue = random.randrange(schema.MERGE_STRIDE), random.randrange(1, 50), step % 97
            statement = f"""MERGE INTO shipments t
                USING (SELECT i FROM generate_series({offset}::bigint, {schema.MAX_SHIPMENT_COUNT - 1},
                  {schema.MERGE_STRIDE}) g (i)) s ON t.shipment_id = s.i
                WHEN MATCHED AND mod(s.i, 97) = {residue} THEN DELETE
                WHEN MATCHED THEN UPDATE SET charge = t.charge + {delta},
                  status = mod(t.status + 1, {schema.STATUS_COUNT})
                WHEN NOT MATCHED THEN INSERT VALUES ({schema.format_shipment("s.i", delta)})"""
            self.commit_statements(
                "shipment_write", step, [statement], operation="merge", offset=offset, delta=delta, residue=residue
            )

    def change_shipments(self):
        upsert = """INSERT INTO shipments VALUES (%s, %s, DATE '2026-03-01' + %s::integer, %s, 0, 5)
            ON CONFLICT (shipment_id) DO UPDATE SET charge = shipments.charge + excluded.charge"""
        for step in self.generate_steps(0.4):
            operation = random.choice(("update", "update", "delete", "upsert"))
            customer_id = random.randrange(HOT_CUSTOMER_COUNT)
            if operation == "upsert":
                ids = [
                    random.randrange(HOT_CUSTOMER_COUNT) + schema.CUSTOMER_COUNT * random.randrange(5)
                    for _ in range(20)
                ]
                rows = [
                    (i, i % schema.CUSTOMER_COUNT, i // schema.SHIPMENTS_PER_DAY, i % schema.CARRIER_COUNT) for i in ids
                ]
                self.session.commit_with_key(
                    "shipment_write",
                    f"{self.name}-{step}",
                    lambda: [self.session.execute_batch(upsert, rows).rowcount],
                    operation=operation,
                    shipment_ids=ids,
                )
                continue
            statement = {
                "update": f"""UPDATE shipments SET charge = mod(charge * 3 + 1, 5000),
                    status = {schema.STATUS_COUNT - 1} - status""",
                "delete": "DELETE FROM shipments",
            }[operation] + f" WHERE customer_id = {customer_id}"
            self.commit_statements("shipment_write", step, [statement], operation=operation, customer_id=customer_id)

    def erase_shipments(self):
        for step in self.generate_steps(1.5):
            customer_id = random.randrange(HOT_CUSTOMER_COUNT)
            statement = f"ERASE FROM shipments WHERE customer_id = {customer_id}"
            self.commit_statements("shipment_write", step, [statement], operation="erase", customer_id=customer_id)

    def recluster_shipments(self):
        for step in self.generate_steps(12):
            layout = f"ship_date, bucket(customer_id, {(6, 8, 12)[step % 3]})"
            self.session.record_statement("alter_layout", f"ALTER TABLE shipments SET (partitioning = '{layout}')")
            self.session.record_statement("optimize", "OPTIMIZE shipments FULL")

    def read_shipments(self, query_names, mean_pause_seconds):
        for step in self.generate_steps(mean_pause_seconds):
            name = random.choice(query_names)
            argument = random.randrange(HOT_CUSTOMER_COUNT if name == "lookup" else schema.STATUS_COUNT)
            query = SHIPMENT_QUERIES[name].format(argument=argument)
            if random.random() < 0.1:

                def fetch_without_views():
                    self.session.execute("SET LOCAL wharf.result_cache = off")
                    return self.session.fetch_rows(query)

                self.session.record_transaction("shipment_read", fetch_without_views, query=name, argument=argument)
            else:
                self.session.record_request(
                    "shipment_read", lambda: self.session.fetch_rows(query), query=name, argument=argument
                )
            if step % 10 == 0:

                def find_plan_features():
                    plan = str(self.session.fetch_rows(f"EXPLAIN {query}"))
                    return sorted(set(re.findall("materialized view [a-z_.]+ covers|automatic|buckets of", plan)))

                self.session.record_request("plan", find_plan_features, query=name)

    def read_past_shipments(self):
        versions = []
        for _ in self.generate_steps(2):
            version = random.choice(versions[-30:]) if versions and random.random() < 0.6 else None
            query = schema.DIGEST_QUERY + ("" if version is None else f" FOR VERSION AS OF {version}")
            event = self.session.record_request(
                "shipment_read", lambda: self.session.fetch_rows(query), query="digest", past_version=version
            )
            if version is None and event["outcome"] == "ok":
                versions.append(event["snapshot"])

    def stream_shipments(self):
        """Reads about 50 MB slowly, so that faults occur between the first row and the last."""
        query = "SELECT shipment_id, status, charge, repeat(md5(shipment_id::text), 2) FROM shipments"

        def read_by_copy():
            self.session.statement_count += 1
            chunks = []
            with self.session.connection.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT csv)") as copy:
                for chunk in copy:
                    chunks.append(bytes(chunk))
                    if len(chunks) % 20_000 == 0:
                        time.sleep(0.2)
            return compute_csv_digest(chunks)

        def read_by_cursor():
            self.session.execute(f"DECLARE result CURSOR FOR {query}")
            rows = []
            while page := self.session.fetch_rows("FETCH 20000 FROM result"):
                rows.append(numpy.array([row[:3] for row in page]))
                time.sleep(0.2)
            return [schema.compute_digest(*numpy.concatenate(rows).T)]

        for step in self.generate_steps(1):
            action = read_by_copy if step % 2 else read_by_cursor
            # At the default level, an ERASE ends a cursor that does not return the erase key.
            begin = "BEGIN" if step % 2 else "BEGIN ISOLATION LEVEL REPEATABLE READ"
            self.session.record_transaction("large_result", action, begin, query="digest")

    def export_shipments(self):
        """Reads each export when it returns, and again later, when a paused worker has resumed."""
        pending_exports = collections.deque()

        def record_second_read():
            export, event = pending_exports.popleft()
            if (digest := export.compute_digest()) is not None or event["outcome"] == "ok":
                fields = {"outcome": "ok", "query": "digest", "snapshot": event.get("snapshot"), "result": digest}
                self.recorder.write_event("export_reread", event["start"], **fields)
            export.delete_files()

        for step in self.generate_steps(3):
            export = (DirectoryExport if step % 2 else S3Export)(self.cluster, step)

            def export_rows():
                query = "SELECT shipment_id, status, charge FROM shipments"
                self.session.execute(f"COPY ({query}) TO '{export.location}/' (FORMAT csv)")
                return export.compute_digest()

            event = self.session.record_request("export", export_rows, query="digest", location=str(export.location))
            pending_exports.append((export, event))
            if len(pending_exports) > 8:
                record_second_read()
        while pending_exports:
            record_second_read()

    def run_tool(self, *arguments):
        """Runs a command of bin/wharf, and returns its event."""
        start = time.monotonic()
        process = subprocess.run(
            [LAUNCHER, *arguments, *self.cluster.get_s3_options()],
            env=create_environment("1g"),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        return self.recorder.write_event(
            "tool", start, command=arguments[0], code=process.returncode, output=process.stdout[-1000:]
        )

    def back_up_shipments(self):
        """Updates a backup, restores it with the later erasures, and queries the restored warehouse."""
        backup, restored = self.cluster.directory / "backup", self.cluster.directory / "restored"
        options = []
        for _ in self.generate_steps(30):
            backup_event = self.run_tool("backup", "--store", STORE_URI, "--to", backup, *options)
            if backup_event["code"] != 0:
                continue
            options = ["--update"]
            shutil.rmtree(restored, ignore_errors=True)
            # A purge ends the history that would prove that no erase key was assigned since the backup.
            erasure_options = ("--erasures-from", STORE_URI, "--allow-unproven-erasures")
            restore_event = self.run_tool("restore", "--from", backup, "--store", restored / "store", *erasure_options)
            if restore_event["code"] == 0:
                self.recorder.write_event(
                    "backup_read",
                    restore_event["start"],
                    outcome="ok",
                    query="digest",
                    backup_start=backup_event["start"],
                    past_version=int(re.search(r"version (\d+)", backup_event["output"])[1]),
                    **self.query_restored_warehouse(restored),
                )

    def query_restored_warehouse(self, directory):
        address = f"127.0.0.1:{RPC_PORT}"
        command = [
            LAUNCHER, "coordinator", "--address", address, "--coordinators", address, "--port", str(SQL_PORT),
            "--store", directory / "store", "--local-directory", directory / "local",
            "--threads", "2", "--warm-up", "0",
        ]  # fmt: skip
        with open(self.cluster.directory / "restored.log", "ab") as log:
            process = subprocess.Popen(command, env=create_environment("1g"), stdout=log, stderr=log)
        try:
            wait_until(lambda: is_listening("127.0.0.1", SQL_PORT), 60)
            with psycopg.connect(host="127.0.0.1", port=SQL_PORT, user="wharf") as connection:
                return {
                    "result": connection.execute(schema.DIGEST_QUERY).fetchall(),
                    "ledger": connection.execute(LEDGER_QUERY).fetchall(),
                    "persons": connection.execute(PERSONS_QUERY.format("")).fetchall(),
                    "parcels": connection.execute(schema.PARCELS_QUERY).fetchall(),
                }
        finally:
            process.kill()
            process.wait()

    # An erase domain of two tables. Persons are written in time slots n to n + 7, and erased in n + 4.

    def write_persons(self):
        versions = []
        can_revert = False
        for step in self.generate_steps(0.3):
            person_id = self.get_time_slot(3) + random.randrange(8)
            operation = random.choices(("insert", "update", "delete", "restore", "revert"), (8, 3, 2, 1, 2))[0]
            if len(versions) < 2 or (operation == "revert" and not can_revert):
                operation = "insert"
            version = {"restore": random.choice(versions[-15:] or [0]), "revert": versions[-1] if versions else 0}.get(
                operation
            )
            statements = {
                "insert": [
                    f"INSERT INTO {table} VALUES ({person_id}, {step}, '{compute_secret(person_id)}')"
                    for table in ("contacts", "messages")
                ],
                "update": [f"UPDATE contacts SET revision = revision + 1 WHERE person_id = {person_id}"],
                "delete": [f"DELETE FROM contacts WHERE person_id = {person_id}"],
                "restore": [f"RESTORE TABLE contacts TO VERSION AS OF {version}"],
                "revert": [f"REVERT TABLE contacts VERSION {version} WITH (deleted_rows = 'reinsert_all')"],
            }[operation]
            committed_version = self.commit_statements(
                "person_write",
                step,
                statements,
                operation=operation,
                person_id=person_id,
                revision=step,
                version=version,
            )
            can_revert = committed_version is not None and operation in ("insert", "update", "delete")
            if committed_version is not None:
                versions.append(committed_version)

    def erase_persons(self):
        person_id = 0
        for step in self.generate_steps(2):
            if person_id < self.get_time_slot(3) + 3:
                person_id = self.get_time_slot(3) + 3
                statement = f"ERASE FROM DOMAIN person WHERE VALUE = {person_id} REQUEST '{person_id}'"
                self.commit_statements("person_write", step, [statement], operation="erase", person_id=person_id)

    def read_persons(self):
        versions = []
        for _ in self.generate_steps(0.3):
            form = random.choice(("present", "past", "changes")) if len(versions) > 1 else "present"
            if form == "present":
                event = self.session.record_query("person_read", PERSONS_QUERY.format(""))
                if event["outcome"] == "ok":
                    versions.append(event["snapshot"])
                continue
            first, last = sorted(random.sample(versions[-25:], 2))
            if form == "past":
                self.session.record_query(
                    "person_read", PERSONS_QUERY.format(f"FOR VERSION AS OF {last}"), past_version=last
                )
            else:
                query = f"SELECT person_id, revision, _change_type FROM table_changes('contacts', {first}, {last})"
                self.session.record_query("person_changes", query, first_version=first, past_version=last)

    def purge_persons(self):
        """Purges, and searches the store for the secrets of purged persons and of three live ones."""
        searched_ids = set()
        for step in self.generate_steps(20):
            if step % 4 == 0:
                self.session.record_statement("purge", "OPTIMIZE shipments PURGE", table="shipments")
                self.session.record_statement("purge", "VACUUM shipments", table="shipments")
            self.purge_and_search(searched_ids)

    def purge_tables(self, *tables):
        """Also deletes the dropped tables and forgets their originals, for which every batch would wait."""
        for statement in (
            *(f"OPTIMIZE {table} PURGE" for table in tables),
            "VACUUM DROPPED",
            f"FORGET FILES '{self.cluster.adopted_directory}/'",
            *(f"VACUUM {table}" for table in tables),
        ):
            self.session.record_statement("purge", statement, statement_text=statement)

    def purge_and_search(self, searched_ids):
        self.purge_tables("contacts", "messages")
        query = """SELECT request_id::bigint, true FROM system.erasure_requests
            GROUP BY 1 HAVING bool_and(state = 'purged')
            UNION ALL (SELECT DISTINCT person_id, false FROM messages ORDER BY 1 LIMIT 3)"""
        rows = self.session.record_until_success("purge_state", query)["result"]
        purged_ids = {person_id for person_id, is_purged in rows if is_purged} - searched_ids
        live_ids = {person_id for person_id, is_purged in rows if not is_purged}
        searched_ids |= purged_ids
        start = time.monotonic()
        matches = self.search_store(purged_ids | live_ids, compute_secret)
        self.recorder.write_event(
            "store_search", start, purged_ids=sorted(purged_ids), live_ids=sorted(live_ids), matches=matches
        )

    def search_store(self, person_ids, compute_value):
        """Returns (person_id, object) for the objects that hold a secret, in binary or as text."""
        # The search is one pass of grep, which cannot match a newline, so it takes the longest part without one.
        patterns = {}
        for person_id in person_ids:
            secret = compute_value(person_id)
            patterns[max(secret.bytes.split(b"\n"), key=len)] = patterns[str(secret).encode()] = person_id
        process = subprocess.run(
            ["grep", "-rlsaF", "-f", "-", self.cluster.store.local_directory],
            input=b"\n".join(patterns),
            stdout=subprocess.PIPE,
            env={"LC_ALL": "C", "PATH": "/usr/bin:/bin"},
        )
        matches = {}
        for path in process.stdout.decode().splitlines():
            try:
                with open(path, "rb") as file:
                    content = file.read()
            except FileNotFoundError:
                continue
            matches |= {person_id: path for pattern, person_id in patterns.items() if pattern in content}
        return sorted(matches.items())

    # Privileges, row policies and the audit log.

    def change_access(self):
        """After step n, the analyst sees region n, or nothing if n is a multiple of 3."""
        for step in self.generate_steps(1):
            statements = [
                f"ALTER POLICY own_region ON regions USING (region = {step})",
                "GRANT SELECT ON regions TO analyst" if step % 3 else "REVOKE SELECT ON regions FROM analyst",
            ]
            self.commit_statements("access_write", step, statements, region=step)

    def read_regions(self, coordinator):
        """Reads through a prepared statement, a past version, and a snapshot that was pinned earlier."""
        session = self.session = Session(self.cluster, self.recorder, coordinator, "analyst")
        past_version = None
        for _ in self.generate_steps(0.3):
            form = random.choice(("prepared", "past", "pinned")) if past_version else "pinned"
            if form == "pinned":
                event = session.record_statement("pin", "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE accounts LIMIT 1")
                if event["outcome"] != "ok":
                    continue
                past_version = past_version or event["snapshot"]
                time.sleep(0.5)
            query = "SELECT region FROM regions" + (f" FOR VERSION AS OF {past_version}" if form == "past" else "")
            session.record_query("access_read", query, form=form)
            if form == "pinned" and session.connection is not None:
                session.record_statement("unpin", "ROLLBACK")

    def create_tables(self):
        for step in self.generate_steps(2):
            self.session.record_statement(
                "create_table", f"CREATE TABLE audited.t{step} (id integer)", token=f"t{step}"
            )

    def read_final_state(self):
        for coordinator in self.cluster.coordinators:
            self.session = Session(self.cluster, self.recorder, coordinator)
            for kind, query in FINAL_QUERIES.items():
                self.session.record_until_success(kind, query)
            self.session.record_until_success("person_read", PERSONS_QUERY.format(""))
            self.session.record_request(
                "shipment_read", lambda: self.session.fetch_rows(schema.DIGEST_QUERY), query="digest"
            )
        self.purge_and_search(set())
        self.run_tool("verify", "--store", STORE_URI, "--skip-history")


def list_clients(cluster):
    """Returns a method of Client and its arguments for each process."""
    clients = [(Client.write_transfers, uses_keys) for uses_keys in (True, True, False, False)]
    for coordinator in cluster.coordinators:
        clients += [(method, coordinator) for method in (Client.read_ledger, Client.write_inserts, Client.read_regions)]
    clients += 2 * [
        (Client.write_counters,),
        (Client.write_claims,),
        (Client.write_upserts,),
        (Client.change_shipments,),
        (Client.read_shipments, 4 * ("by_status", "by_carrier", "lookup") + ("highest",), 0.1),
    ]
    return clients + [
        (Client.read_shipments, ("by_customer", "by_customer", "self_join", "digest"), 1),
        (Client.merge_duplicate_rows,),
        (Client.merge_shipments,),
        (Client.erase_shipments,),
        (Client.recluster_shipments,),
        (Client.read_past_shipments,),
        (Client.stream_shipments,),
        (Client.export_shipments,),
        (Client.back_up_shipments,),
        (Client.write_persons,),
        (Client.erase_persons,),
        (Client.read_persons,),
        (Client.purge_persons,),
        (Client.change_access,),
        (Client.create_tables,),
    ]
