"""A client that appends each request and its reply to a file of JSON lines."""

import json
import random
import re
import time

import psycopg

from cluster import SQL_PORT

STATEMENT_TIMEOUT_SECONDS = 60


def is_outcome_unknown(error):
    if error.sqlstate == "57P01":
        return "did not run this request" not in str(error)
    return error.sqlstate is None or error.sqlstate.startswith("08")


class Recorder:
    """Writes the events of one process. All processes read the same monotonic clock."""

    def __init__(self, directory, client):
        self.client = client
        self.file = open(directory / "record" / f"{client}.jsonl", "a", buffering=1)

    def write_event(self, kind, start, **fields):
        event = {"kind": kind, "client": self.client, "start": start, "end": time.monotonic()} | fields
        self.file.write(json.dumps(event, separators=(",", ":"), default=int) + "\n")
        return event


class Session:
    """One connection. After a failure it moves to a random coordinator, unless one is pinned."""

    def __init__(self, cluster, recorder, pinned_coordinator=None, user="wharf"):
        self.cluster = cluster
        self.recorder = recorder
        self.pinned_coordinator = pinned_coordinator
        self.user = user
        self.coordinator = None
        self.connection = None
        self.connect_time = None
        self.notices = []
        self.statement_count = 0

    def close(self):
        if self.connection is not None:
            self.connection.close()
            self.connection = None

    def _connect(self):
        while self.connection is None:
            self.coordinator = self.pinned_coordinator or random.choice(self.cluster.coordinators)
            start = self.connect_time = time.monotonic()
            try:
                self.connection = psycopg.connect(
                    host=self.coordinator.host,
                    port=SQL_PORT,
                    user=self.user,
                    password=self.cluster.password,
                    dbname="wharf",
                    autocommit=True,
                    connect_timeout=3,
                    options=f"-c wharf.report_versions=on -c statement_timeout={STATEMENT_TIMEOUT_SECONDS}s",
                )
                self.connection.add_notice_handler(lambda notice: self.notices.append(notice.message_primary))
            except psycopg.OperationalError as error:
                self.recorder.write_event("connect", start, coordinator=self.coordinator.name, message=str(error))
                time.sleep(0.2)

    def execute(self, statement, parameters=None):
        self.statement_count += 1
        return self.connection.execute(statement, parameters)

    def execute_batch(self, statement, parameter_rows):
        self.statement_count += 1
        cursor = self.connection.cursor()
        cursor.executemany(statement, parameter_rows)
        return cursor

    def fetch_rows(self, query):
        return self.execute(query).fetchall()

    def record_request(self, kind, action, **fields):
        """Runs action(), and returns its event, whose outcome is "ok", "failed" or "unknown"."""
        self._connect()
        self.notices, self.statement_count = [], 0
        start = time.monotonic()
        try:
            fields |= {"result": action(), "outcome": "ok"}
        except psycopg.Error as error:
            outcome = "unknown" if is_outcome_unknown(error) else "failed"
            fields |= {"outcome": outcome, "sqlstate": error.sqlstate, "message": str(error)[:500]}
            fields["connected"] = self.connect_time
        for notice in self.notices:
            if match := re.fullmatch(r"snapshot (\d+)", notice):
                fields.setdefault("snapshot", int(match[1]))
            elif match := re.fullmatch(r"commit (\d+) position (\d+)", notice):
                fields["commit"] = [int(match[1]), int(match[2])]
            elif "idempotency key" in notice:
                fields["is_repetition"] = True
        event = self.recorder.write_event(
            kind, start, coordinator=self.coordinator.name, statement_count=self.statement_count, **fields
        )
        if event["outcome"] != "ok":
            self._recover(event["sqlstate"])
        return event

    def _recover(self, sqlstate):
        # Only a retry on the same connection reserves its rows.
        if sqlstate in ("40001", "23505", "42501"):
            try:
                if self.connection.info.transaction_status != psycopg.pq.TransactionStatus.IDLE:
                    self.connection.execute("ROLLBACK")
                return
            except psycopg.Error:
                pass
        self.close()
        time.sleep(0.1)

    def record_query(self, kind, query, **fields):
        return self.record_request(kind, lambda: self.fetch_rows(query), **fields)

    def record_statement(self, kind, statement, **fields):
        return self.record_request(kind, lambda: self.execute(statement).rowcount, **fields)

    def record_transaction(self, kind, action, begin="BEGIN", **fields):
        def run_transaction():
            self.execute(begin)
            if "key" in fields:
                self.execute(f"SET LOCAL wharf.idempotency_key = '{fields['key']}'")
            result = action()
            self.execute("COMMIT")
            return result

        return self.record_request(kind, run_transaction, **fields)

    def record_until_success(self, kind, query, **fields):
        while (event := self.record_query(kind, query, **fields))["outcome"] != "ok":
            pass
        return event

    def commit_with_key(self, kind, key, action, **fields):
        """Retries a transaction until its outcome is known, and returns its version or None.

        It resolves some unknown outcomes instead, and repeats some acknowledged transactions.
        """
        while True:
            event = self.record_transaction(kind, action, key=key, **fields)
            if event["outcome"] == "ok":
                if random.random() < 0.05:
                    self.close()
                    self.record_transaction(kind, action, key=key, **fields)
                return event["commit"][0]
            if event["outcome"] == "unknown":
                is_retried = random.random() < 0.7
            else:
                is_retried = event["sqlstate"][:2] in ("40", "53", "57", "58", "25")
            if not is_retried:
                return self.record_until_success("resolve", f"RESOLVE IDEMPOTENCY KEY '{key}'", key=key)["result"][0][1]
