#!/usr/bin/env python3
"""Runs keyed commits, queries, DDL, erasures and purges for hours, and checks that no node's live heap keeps growing.

The cluster has two coordinators and a worker on the simulated cloud store. Each sample adds a line to
DIRECTORY/samples.jsonl, and a class histogram of each node to DIRECTORY/histograms. DIRECTORY/result.json has the
verdict. SIGTERM ends the run early, with the same checks. It needs psycopg. See docs/benchmarks.md.
"""

import argparse
import collections
import itertools
import json
import os
import random
import signal
import statistics
import subprocess
import threading
import time
from pathlib import Path

import psycopg
from compare import ROOT, STORE_CREDENTIALS, read_status_kib, wait_until_listening

COORDINATOR_COUNT = 2
NODE_NAMES = ["coordinator-0", "coordinator-1", "worker-0"]
ROW_COUNT = 200_000
CUSTOMER_COUNT = 20_000
WRITER_COUNT = 16
MAX_ATTEMPTS = 10
# The allowed growth of a live heap over the second half of the run, as a fraction of the heap's size.
MAX_GROWTH_FRACTION = 0.01
SETUP = [
    "CREATE TABLE accounts (account_id bigint PRIMARY KEY, region int, amount bigint) WITH (sorted_by = 'account_id')",
    f"INSERT INTO accounts SELECT i, i % 50, 0 FROM generate_series(0, {ROW_COUNT - 1}) i",
    "CREATE TABLE visits (customer_id bigint, note text) WITH (erase_key = 'customer_id')",
    f"INSERT INTO visits SELECT i, 'visit ' || i FROM generate_series(0, {CUSTOMER_COUNT - 1}) i",
    "CREATE ROLE analyst",
]


class SoakRun:
    """The clients of one run, and what they have measured since the last sample."""

    def __init__(self, options):
        self.options = options
        self.stopped = threading.Event()
        self.lock = threading.Lock()
        self.latencies = collections.defaultdict(list)
        self.errors = collections.Counter()
        self.update_count = 0
        self.failure_count = 0
        self.erased_count = 0
        self.samples = []

    def connect(self, index):
        port = self.options.port + index % COORDINATOR_COUNT
        return psycopg.connect(host="127.0.0.1", port=port, user="wharf", dbname="wharf", autocommit=True)

    def execute(self, connection, kind, statement):
        """Returns whether `statement` succeeded. It is repeated after 40001."""
        start_time = time.monotonic()
        for _ in range(MAX_ATTEMPTS):
            try:
                connection.execute(statement, prepare=False)
                with self.lock:
                    self.latencies[kind].append(1000 * (time.monotonic() - start_time))
                return True
            except psycopg.Error as error:
                print(time.strftime("%H:%M:%S"), kind, error.sqlstate, statement, str(error)[:300], flush=True)
                with self.lock:
                    self.errors[f"{kind} {error.sqlstate}"] += 1
                if error.sqlstate != "40001":
                    break
        with self.lock:
            self.failure_count += 1
        return False

    def repeat(self, index, period_seconds, run_step):
        """Calls `run_step` with a connection and the step's index at a fixed rate, until the run ends."""
        connection = self.connect(index)
        period_seconds /= self.options.speed
        start_time = time.monotonic() + random.random() * period_seconds
        for step in itertools.count():
            if self.stopped.wait(max(0, start_time + step * period_seconds - time.monotonic())):
                return
            if connection.closed:
                connection = self.connect(index)
            run_step(connection, step)

    def update_account(self, writer_index, connection, step):
        account_id = random.randrange(writer_index, ROW_COUNT, WRITER_COUNT)
        statement = f"SET LOCAL wharf.idempotency_key = 'soak-{writer_index}-{step}';"
        statement += f" UPDATE accounts SET amount = amount + 1 WHERE account_id = {account_id}"
        if self.execute(connection, "commit", statement):
            with self.lock:
                self.update_count += 1

    def query_accounts(self, connection, step):
        statement = f"SELECT region, count(*), sum(amount) FROM accounts WHERE region <> {step % 50} GROUP BY 1"
        self.execute(connection, "query", statement)

    def change_definitions(self, _, step):
        table = f"staging_{step}"
        with self.connect(step) as connection:
            for statement in [
                f"CREATE TABLE {table} AS SELECT * FROM accounts WHERE account_id < 1000",
                f"ALTER TABLE {table} ADD COLUMN note text",
                f"CREATE VIEW {table}_view AS SELECT region, sum(amount) FROM {table} GROUP BY 1",
                f"GRANT SELECT ON {table}, {table}_view TO analyst",
                f"CREATE TEMPORARY TABLE totals AS SELECT * FROM {table}_view",
                f"DROP VIEW {table}_view",
                f"DROP TABLE {table}",
            ]:
                self.execute(connection, "ddl", statement)

    def erase_customer(self, connection, step):
        """Replaces one customer by a new one, and purges after every 30th."""
        self.execute(connection, "erase", f"INSERT INTO visits VALUES ({CUSTOMER_COUNT + step}, 'new')")
        self.execute(connection, "erase", f"ERASE FROM visits WHERE customer_id = {step}")
        self.erased_count = step + 1
        if self.erased_count % 30 == 0:
            for statement in ["OPTIMIZE visits PURGE", "VACUUM DROPPED", "VACUUM visits"]:
                self.execute(connection, "purge", statement)

    def start_clients(self):
        clients = [
            (index, WRITER_COUNT / self.options.rate, lambda *step, index=index: self.update_account(index, *step))
            for index in range(WRITER_COUNT)
        ]
        clients += [(index, 0.5, self.query_accounts) for index in range(COORDINATOR_COUNT)]
        clients += [(0, 10, self.change_definitions), (1, 10, self.erase_customer)]
        threads = [threading.Thread(target=self.repeat, args=client, daemon=True) for client in clients]
        for thread in threads:
            thread.start()
        return threads

    def sample_node(self, name, minute):
        pid = (self.options.directory / "cluster/nodes" / name / "pid").read_text().split()[0]
        jcmd = Path(f"/proc/{pid}/exe").resolve(strict=True).with_name("jcmd")
        command = [jcmd, "-J-Xmx64m", pid, "GC.class_histogram"]
        histogram = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        (self.options.directory / "histograms" / f"{name}-{minute:06.1f}.txt").write_text(histogram)
        cpu_ticks = sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15]))
        return {
            "live_mib": round(int(histogram.split()[-1]) / 2**20, 1),
            "threads": read_status_kib(pid, "Threads"),
            "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
            "cpu_seconds": cpu_ticks // os.sysconf("SC_CLK_TCK"),
        }

    def record_sample(self, minute):
        with self.lock:
            latencies, self.latencies = self.latencies, collections.defaultdict(list)
            errors, self.errors = self.errors, collections.Counter()
        sample = {"minute": minute, "errors": errors} | {name: self.sample_node(name, minute) for name in NODE_NAMES}
        for kind, values in latencies.items():
            values.sort()
            p50, p99 = (round(values[int(len(values) * fraction)]) for fraction in (0.5, 0.99))
            sample[kind] = {"count": len(values), "p50_ms": p50, "p99_ms": p99}
        self.samples.append(sample)
        with (self.options.directory / "samples.jsonl").open("a") as file:
            print(json.dumps(sample), file=file)

    def compute_growth_mib(self, name):
        """Returns the rise of a line through the node's live heaps in the second half, or None with too few samples."""
        samples = self.samples[max(0, len(self.samples) // 2 - 1) :]
        if len(samples) < 2:
            return None
        minutes = [sample["minute"] for sample in samples]
        line = statistics.linear_regression(minutes, [sample[name]["live_mib"] for sample in samples])
        return round(line.slope * (minutes[-1] - minutes[0]), 1)

    def check_result(self):
        with self.connect(0) as connection:
            accounts = connection.execute("SELECT count(*), sum(amount)::bigint FROM accounts").fetchone()
            visits = connection.execute("SELECT count(*), min(customer_id) FROM visits").fetchone()
            batches = dict(connection.execute("SELECT state, count(*) FROM system.erasures GROUP BY 1").fetchall())
        growth = {name: self.compute_growth_mib(name) for name in NODE_NAMES}
        limit_mib = MAX_GROWTH_FRACTION * self.options.heap_mib
        return {
            "update_count": self.update_count,
            "failure_count": self.failure_count,
            "erasure_batches": batches,
            "second_half_growth_mib": growth,
            "is_correct": accounts == (ROW_COUNT, self.update_count) and visits == (CUSTOMER_COUNT, self.erased_count),
            "is_flat": all(value is not None and value <= limit_mib for value in growth.values()),
        }

    def run(self):
        with self.connect(0) as connection:
            for statement in SETUP:
                connection.execute(statement)
        threads = self.start_clients()
        start_time = time.monotonic()
        for index in range(1, round(self.options.minutes / self.options.sample_minutes) + 1):
            minute = index * self.options.sample_minutes
            if self.stopped.wait(max(0, start_time + 60 * minute - time.monotonic())):
                break
            self.record_sample(minute)
        self.stopped.set()
        for thread in threads:
            thread.join()
        return self.check_result()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="a new directory for the store and the results")
    parser.add_argument("--checkout", type=Path, default=ROOT, help="the build to run")
    parser.add_argument("--port", type=int, default=5433)
    parser.add_argument("--minutes", type=float, default=120)
    parser.add_argument("--sample-minutes", type=float, default=5)
    parser.add_argument("--rate", type=float, default=50, help="keyed commits a second")
    parser.add_argument("--speed", type=float, default=1, help="multiplies all rates, and divides the store's latency")
    parser.add_argument("--heap-mib", type=int, default=1536, help="the heap of each node")
    return parser.parse_args()


def main():
    options = parse_options()
    (options.directory / "histograms").mkdir(parents=True)
    wharf = str(options.checkout / "bin/wharf")
    cluster_directory = f"--directory={options.directory / 'cluster'}"
    store_port = options.port + 9
    soak = SoakRun(options)
    signal.signal(signal.SIGTERM, lambda *_: soak.stopped.set())
    store = subprocess.Popen(
        [wharf, "store-server", f"--directory={options.directory / 'store'}", f"--port={store_port}"]
        + [f"--latency-ms={int(20 / options.speed)}", f"--write-latency-ms={int(50 / options.speed)}"],
        env={**os.environ, "WHARF_JAVA_OPTIONS": "-Xmx512m"},
    )
    try:
        wait_until_listening(store, store_port)
        subprocess.run(
            [wharf, "cluster", "start", cluster_directory, f"--port={options.port}", "--workers=1", "--disk-cache=1g"]
            + [f"--coordinator-heap={options.heap_mib}m", f"--worker-heap={options.heap_mib}m"]
            + f"--store s3://lake/wharf --s3-endpoint http://127.0.0.1:{store_port}".split()
            + "--s3-region simulated --s3-path-style".split(),
            env={**os.environ, **STORE_CREDENTIALS},
            check=True,
        )
        result = soak.run()
    finally:
        subprocess.run([wharf, "cluster", "stop", cluster_directory], check=False)
        store.kill()
    (options.directory / "result.json").write_text(json.dumps(result, indent=2) + "\n")
    print(json.dumps(result))
    raise SystemExit(0 if result["is_correct"] and result["is_flat"] and result["failure_count"] == 0 else 1)


if __name__ == "__main__":
    main()
