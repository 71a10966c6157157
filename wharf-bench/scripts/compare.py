#!/usr/bin/env python3
"""Runs benchmark cases on Wharf and its peers in the given order, and prints one line for each.

Each run's metrics go to DIRECTORY/results/ENGINE-CASE-N.json, and its output to the .log beside it.
Consecutive Wharf runs share a cluster, which is idle while a peer runs. See docs/benchmarks.md.
"""

import argparse
import json
import os
import re
import shutil
import signal
import socket
import statistics
import subprocess
import threading
import time
from datetime import datetime
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
NO_RESULT_CACHE = "--set wharf.result_cache=off"
MIXED = "mixed --warm-up 10 --duration 60 --merge-at 25"
CAPACITY = "capacity --warm-up 5 --duration 8"
KILL_SECOND = 8
KILL = "mixed --warm-up 5 --duration 40 --merge-at 25"
SUSTAIN = "mixed --warm-up 5 --duration 24 --merge-at 8"

# For each case: the arguments of every engine, of Wharf alone, and of DuckDB alone.
CASES = {
    "mixed": (MIXED, "", ""),
    "keys": (MIXED, "--keys", ""),
    "erase_domain": (MIXED, "--erase-domain 20", ""),
    "clustered": (MIXED, "--clustered", ""),
    "capacity": (CAPACITY, "--rate 800", "--rate 100 --write-multiplier 0"),
    "capacity_uncached": (CAPACITY, f"--rate 300 {NO_RESULT_CACHE}", ""),
    "sustain": (SUSTAIN, "", ""),
    "sustain_uncached": (SUSTAIN, NO_RESULT_CACHE, ""),
    "queries": ("queries --warm-up 10", NO_RESULT_CACHE, ""),
    "cold": ("queries --warm-up 10 --repeats 5 --adopt", NO_RESULT_CACHE, ""),
    "merge": ("merge", "", ""),
    "writers": ("writers --duration 15", "", ""),
    "upserts": ("upserts --warm-up 10 --duration 20", "", ""),
    "debris": ("debris --warm-up 5", NO_RESULT_CACHE, ""),
    "kill_worker": (KILL, "", ""),
    "kill_coordinator": (KILL, "", ""),
}
# The cases whose rate is a fraction of the result of an earlier case.
RATE_SOURCES = {
    "sustain": ("capacity", 1),
    "sustain_uncached": ("capacity_uncached", 1),
    "kill_worker": ("capacity", 0.7),
    "kill_coordinator": ("capacity", 0.7),
}
STORE_CREDENTIALS = {
    "AWS_ACCESS_KEY_ID": "simulated",
    "AWS_SECRET_ACCESS_KEY": "simulated",
    "AWS_EC2_METADATA_DISABLED": "true",
}
KILLED_NODES = {"kill_worker": "worker-1", "kill_coordinator": "coordinator-0"}
PRINTED_METRICS = re.compile(
    r"((unloaded_)?dashboard|(hot_|warm_|disjoint_)?commit)(_during_merge|_outside_merge)?_p(50|99)_ms|.*(seconds|debris_ratio.*|per_second)"
    r"|max_query_rate|.*(answers|refusals|peak_gib)|[adw]\d_(p50|p99|fresh)_ms"
)


def read_status_kib(pid, field):
    """Returns 0 if the process has ended."""
    try:
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    except OSError:
        return 0
    return sum(int(line.split()[1]) for line in lines if line.startswith(field))


def wait_until_listening(store_process, port):
    while store_process.poll() is None:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.1)
    raise SystemExit(f"the store server exited with code {store_process.returncode}")


def start_cloud_store(options, directory, port):
    """Returns the process of a simulated store with 20 ms reads and 50 ms writes, once it listens."""
    directory.mkdir(parents=True)
    process = subprocess.Popen(
        ["taskset", "-c", options.driver_cores, str(ROOT / "bin/wharf"), "store-server", f"--directory={directory}"]
        + f"--host 127.0.0.1 --port {port} --latency-ms 20 --write-latency-ms 50".split(),
        env={**os.environ, "WHARF_JAVA_OPTIONS": "-Xmx4g"},
        stdout=subprocess.DEVNULL,
    )
    wait_until_listening(process, port)
    return process


class Cluster:
    """The coordinators and workers of the checkout at `root`, on the engine's cores."""

    def __init__(self, options, name, root, port):
        self.options = options
        self.command = [str(root / "bin/wharf"), "cluster"]
        self.directory = options.directory / name
        self.port = port
        self.store_process = None
        self.running_arguments = None

    def start(self, arguments):
        """Starts the nodes that are down. Other `arguments` than the last give a new cluster."""
        if arguments != self.running_arguments:
            self.remove()
        self.running_arguments = arguments
        if self.options.cloud:
            store_port = self.port + 9
            if self.store_process is None:
                self.store_process = start_cloud_store(self.options, self.directory / "cloud", store_port)
            arguments += f" --store s3://lake/wharf --s3-endpoint http://127.0.0.1:{store_port}"
            arguments += " --s3-region simulated --s3-path-style"
        heaps = f"--worker-heap {self.options.worker_heap} --coordinator-heap {self.options.coordinator_heap}"
        counts = f"--coordinators {self.options.coordinators} --workers {self.options.workers}"
        subprocess.run(
            ["taskset", "-c", self.options.engine_cores, *self.command, "start", f"--directory={self.directory}"]
            + f"--port {self.port} {counts} {heaps} {arguments}".split(),
            env={**os.environ, **STORE_CREDENTIALS},
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def remove(self):
        if (self.directory / "nodes").exists():
            stop = [*self.command, "stop", f"--directory={self.directory}"]
            subprocess.run(stop, check=True, stdout=subprocess.DEVNULL)
        if self.store_process is not None:
            self.store_process.kill()
            self.store_process.wait()
            self.store_process = None
        if self.directory.exists():
            shutil.rmtree(self.directory)
        self.running_arguments = None

    def get_url_arguments(self):
        ports = range(self.port, self.port + self.options.coordinators)
        return [f"--url=jdbc:postgresql://localhost:{port}/wharf?user=wharf" for port in ports]

    def find_pids(self, pattern="*"):
        return [int(file.read_text().split()[0]) for file in self.directory.glob(f"nodes/{pattern}/pid")]


def run_driver(options, cores, arguments, result_file, inject_fault=None, root=ROOT):
    """Returns the metrics, with the driver's peak memory before the oracle runs.

    Another thread calls `inject_fault` with the time of the run's second 0, or when the driver asks for a fault.
    """
    command = ["taskset", "-c", cores, str(root / "bin/wharf"), "bench", *arguments]
    command += [f"--scale={options.scale}", f"--data-directory={options.data_directory}", f"--json={result_file}"]
    environment = {**os.environ, "WHARF_JAVA_OPTIONS": f"-Xmx{options.driver_heap}"}
    peak_kib = 0
    last_line = ""
    with (
        open(result_file.with_suffix(".log"), "w", buffering=1) as log,
        subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as driver,
    ):
        timeout = threading.Timer(options.timeout, driver.kill)
        timeout.start()
        for last_line in driver.stdout:
            log.write(f"{datetime.now():%T} {last_line}")
            if last_line.startswith("reading the final table") and not peak_kib:
                peak_kib = read_status_kib(driver.pid, "VmHWM")
            if inject_fault and last_line.startswith("second 0 is at"):
                start_time = datetime.fromisoformat(last_line.split()[-1]).timestamp()
                threading.Thread(target=inject_fault, args=[start_time]).start()
            elif inject_fault and last_line.endswith("inject faults now\n"):
                threading.Thread(target=inject_fault, args=[time.time()]).start()
        timeout.cancel()
    if not result_file.exists():
        return {"errors": [f"exit code {driver.returncode} after: {last_line.strip()}"]}
    return {**json.loads(result_file.read_text()), "driver_peak_gib": peak_kib / 2**20}


def compute_recovery_seconds(timeline):
    """Returns the time from the kill until p99 is within 2x of its earlier median for three seconds, or None."""
    p99s = {point["second"]: point["dashboard_p99_ms"] for point in timeline if "dashboard_p99_ms" in point}
    limit = 2 * statistics.median(p99s[second] for second in range(KILL_SECOND) if second in p99s)
    for second in range(KILL_SECOND, max(p99s)):
        if all(p99s.get(second + offset, limit + 1) <= limit for offset in range(3)):
            return second - KILL_SECOND
    return None


def find_rate(options, case):
    source_case, fraction = RATE_SOURCES[case]
    if options.capacity:
        return fraction * options.capacity
    files = (options.directory / "results").glob(f"wharf-{source_case}-*.json")
    rates = [json.loads(file.read_text()).get("max_query_rate", 0) for file in files]
    if not any(rates):
        raise SystemExit(f"{case} needs --capacity, or an earlier wharf:{source_case} that passed")
    return fraction * max(rates)


def run_wharf(options, cluster, case, result_file):
    shared_arguments, wharf_arguments, _ = CASES[case]
    arguments = f"{shared_arguments} {wharf_arguments} --vacuum".split() + cluster.get_url_arguments()
    cluster.start("--cache-percent 0" if case == "cold" else "")
    killed_pids = cluster.find_pids(KILLED_NODES[case]) if case in KILLED_NODES else []
    if case in RATE_SOURCES:
        arguments.append(f"--rate={find_rate(options, case):.0f}")

    def kill_nodes(start_time):
        time.sleep(max(0, start_time + KILL_SECOND - time.time()))
        for pid in killed_pids:
            os.kill(pid, signal.SIGKILL)

    metrics = run_driver(options, options.driver_cores, arguments, result_file, kill_nodes)
    if killed_pids and "timeline" in metrics:
        metrics["kill_second"] = KILL_SECOND
        metrics["recovery_seconds"] = compute_recovery_seconds(metrics["timeline"])
    metrics["cluster_peak_gib"] = sum(read_status_kib(pid, "VmHWM") for pid in cluster.find_pids()) / 2**20
    return metrics


def run_baseline(options, case, result_file):
    if options.baseline is None:
        raise SystemExit("the engine baseline needs --baseline CHECKOUT")
    cluster = Cluster(options, "baseline", options.baseline, options.port + 10)
    try:
        cluster.start("")
        arguments = " ".join(CASES[case][:2]).split() + cluster.get_url_arguments()
        root = ROOT if options.same_driver else options.baseline
        return run_driver(options, options.driver_cores, arguments, result_file, root=root)
    finally:
        cluster.remove()


def run_duckdb(options, case, result_file):
    shared_arguments, _, duckdb_arguments = CASES[case]
    directory = options.directory / "duckdb"
    directory.mkdir(exist_ok=True)
    thread_count = int(subprocess.check_output(["taskset", "-c", options.engine_cores, "nproc"]))
    url = f"jdbc:duckdb:{directory}/peer.duckdb;threads={thread_count};memory_limit={options.duckdb_memory}"
    arguments = f"{shared_arguments} {duckdb_arguments} --connections 32".split() + [f"--url={url}"]
    try:
        return run_driver(options, options.engine_cores, arguments, result_file)
    finally:
        shutil.rmtree(directory)


def format_metrics(metrics):
    fields = [
        f"{name}={round(value, 2) if isinstance(value, float) else value}"
        for name, value in metrics.items()
        if PRINTED_METRICS.fullmatch(name)
    ]
    fields += [f"{step['rate']:.0f}/s:{step['dashboard_p99_ms']:.0f}ms" for step in metrics.get("steps", [])]
    return " ".join(fields + [f"error: {error[:300]!r}" for error in metrics["errors"][:2]])


def parse_step(text):
    engine, _, case = text.partition(":")
    if engine not in ("wharf", "duckdb", "baseline") or case not in CASES:
        raise argparse.ArgumentTypeError(f"expected wharf, duckdb or baseline, a colon, and one of {', '.join(CASES)}")
    return engine, case


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("steps", metavar="ENGINE:CASE", nargs="+", type=parse_step, help=", ".join(CASES))
    parser.add_argument("--directory", type=Path, default=ROOT / "target/compare", help="for clusters and results")
    parser.add_argument("--data-directory", default=ROOT / "target/bench-data", help="for the generated files")
    parser.add_argument("--baseline", type=Path, help="the checkout that the engine baseline runs")
    parser.add_argument(
        "--same-driver", action="store_true", help="drives the baseline with this checkout's driver, not its own"
    )
    parser.add_argument("--cloud", action="store_true", help="puts Wharf's tables on the simulated cloud store")
    parser.add_argument("--coordinators", type=int, default=2, help="of each cluster")
    parser.add_argument("--workers", type=int, default=2, help="of each cluster")
    parser.add_argument("--scale", default="standard", help="of the data")
    parser.add_argument("--engine-cores", default="0-15", help="in taskset's syntax")
    parser.add_argument("--driver-cores", default="16-31", help="in taskset's syntax")
    parser.add_argument("--worker-heap", default="16g", help="of each worker")
    parser.add_argument("--coordinator-heap", default="4g", help="of each coordinator")
    parser.add_argument("--driver-heap", default="12g", help="of the driver and its oracle")
    parser.add_argument("--duckdb-memory", default="40GB", help="DuckDB's memory_limit")
    parser.add_argument("--port", type=int, default=5433, help="of the first coordinator")
    parser.add_argument("--capacity", type=float, help="queries/s, instead of the result of an earlier capacity case")
    parser.add_argument("--timeout", type=int, default=600, help="seconds for one run")
    options = parser.parse_args()
    options.directory = options.directory.resolve()
    return options


def main():
    options = parse_options()
    results = options.directory / "results"
    results.mkdir(parents=True, exist_ok=True)
    cluster = Cluster(options, "wharf", ROOT, options.port)
    has_errors = False
    try:
        for engine, case in options.steps:
            run_number = len(list(results.glob(f"{engine}-{case}-*.log"))) + 1
            result_file = results / f"{engine}-{case}-{run_number}.json"
            if engine == "wharf":
                metrics = run_wharf(options, cluster, case, result_file)
            elif engine == "baseline":
                metrics = run_baseline(options, case, result_file)
            else:
                metrics = run_duckdb(options, case, result_file)
            result_file.write_text(json.dumps(metrics))
            has_errors |= bool(metrics["errors"])
            print(f"{datetime.now():%T}", result_file.stem, format_metrics(metrics), flush=True)
    finally:
        cluster.remove()
    return int(has_errors)


if __name__ == "__main__":
    raise SystemExit(main())
