#!/usr/bin/env python3
"""Injects one fault into each run on a cluster with three zones and the simulated cloud store.

Every case starts a new cluster and loads the tables. It prints a summary, and the p99 and the failed statements of each
second on each coordinator. The metrics go to DIRECTORY/results/CASE-N.json. See docs/benchmarks.md.
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import threading
import time
import urllib.request
from pathlib import Path

from compare import ROOT, Cluster, run_driver

ZONES = ["a", "b", "c"]
HTTP_PORT_OFFSET = 50
FAULT_SECONDS = 20
THROTTLE_PERIOD_SECONDS = 0.1
CASES = ["none", "kill_zone", "pause_zone", "slow_worker", "slow_leader", "stream", "restart_all"]


class FaultRun:
    """One case on one cluster. The zone with index i has coordinator i, and every third worker from worker i."""

    def __init__(self, options, case):
        self.options = options
        self.case = case
        self.cluster = Cluster(options, "cluster", options.checkout, options.port)
        self.cluster_arguments = f"--zone {','.join(ZONES)} {options.cluster_arguments}"
        self.leader_index = 0
        self.facts = {}
        self.fault_ended = threading.Event()

    def find_leader_index(self):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for index in range(len(ZONES)):
            url = f"http://127.0.0.1:{self.options.port + HTTP_PORT_OFFSET + index}/metrics"
            with opener.open(urllib.request.Request(url, headers={"Authorization": "Basic d2hhcmY6"})) as reply:
                if "wharf_committer 1.0" in reply.read().decode().splitlines():
                    return index
        raise SystemExit("no coordinator is the leader")

    def list_coordinator_indexes(self):
        """Returns the coordinators in the order of the driver's URLs. The MERGE uses the first, and the leader is last."""
        return [(self.leader_index + offset) % len(ZONES) for offset in range(1, len(ZONES) + 1)]

    def find_victim_pids(self):
        leader = f"coordinator-{self.leader_index}"
        zone = [leader] + [f"worker-{index}" for index in range(self.leader_index, self.options.workers, len(ZONES))]
        patterns = {"kill_zone": zone, "pause_zone": zone, "slow_leader": [leader], "restart_all": ["*"]}
        return [pid for pattern in patterns.get(self.case, ["worker-0"]) for pid in self.cluster.find_pids(pattern)]

    def inject_fault(self, start_time):
        try:
            if self.case != "stream":
                time.sleep(max(0, start_time + self.options.fault_at - 1 - time.time()))
                self.facts["leader_was_hit"] = self.find_leader_index() == self.leader_index
                time.sleep(max(0, start_time + self.options.fault_at - time.time()))
            pids = self.find_victim_pids()
            if self.case in ("kill_zone", "stream", "restart_all"):
                send_signal(pids, signal.SIGKILL)
            if self.case == "pause_zone":
                pause_processes(pids, FAULT_SECONDS)
            elif self.case in ("slow_worker", "slow_leader"):
                end_time = time.time() + FAULT_SECONDS
                while time.time() < end_time:
                    pause_processes(pids, 0.9 * THROTTLE_PERIOD_SECONDS)
                    time.sleep(0.1 * THROTTLE_PERIOD_SECONDS)
            elif self.case == "restart_all":
                self.restart_with_empty_disks(pids, start_time)
            self.facts["fault_injected"] = True
        finally:
            self.fault_ended.set()

    def restart_with_empty_disks(self, pids, start_time):
        while any(is_running(pid) for pid in pids):
            time.sleep(0.05)
        for directory in self.cluster.directory.glob("nodes/*/local"):
            shutil.rmtree(directory)
        self.facts["restart_second"] = time.time() - start_time
        self.cluster.start(self.cluster_arguments)
        self.facts["ready_second"] = time.time() - start_time

    def run(self, result_file):
        options = self.options
        try:
            self.cluster.start(self.cluster_arguments)
            urls = self.cluster.get_url_arguments()
            extra_arguments = options.driver_arguments.split()
            load_file = result_file.with_name("load.json")
            load_metrics = run_driver(options, options.driver_cores, ["load", *extra_arguments, *urls], load_file)
            if load_metrics["errors"]:
                return load_metrics
            self.leader_index = self.find_leader_index()
            arguments = self.list_scenario_arguments() + extra_arguments + ["--no-load"]
            arguments += [urls[index] for index in self.list_coordinator_indexes()]
            metrics = run_driver(options, options.driver_cores, arguments, result_file, self.inject_fault)
            self.fault_ended.wait(2 * FAULT_SECONDS)
            if not self.facts.get("fault_injected"):
                metrics["errors"].append("the fault was not injected")
            for log in self.cluster.directory.glob("nodes/*/log"):
                shutil.copy(log, result_file.with_name(f"{result_file.stem}.{log.parent.name}.txt"))
            return {**metrics, **self.facts}
        finally:
            self.cluster.remove()

    def list_scenario_arguments(self):
        options = self.options
        if self.case == "stream":
            return ["stream"]
        duration = options.fault_at + FAULT_SECONDS + (25 if self.case == "restart_all" else 5)
        # The MERGE meets a lost zone. It would distort the p99 of the other faults, so it follows them.
        merge_second = options.fault_at - 1 if self.case.endswith("zone") else duration - 4
        arguments = f"mixed --warm-up {options.warm_up} --duration {duration} --merge-at {merge_second} --after-merge 1"
        if self.case == "restart_all":
            # A burst, here at the same rate, makes the driver accept any backlog.
            arguments += f" --burst {options.fault_at}:1:{options.rate}"
        return f"{arguments} --rate {options.rate}".split()


def send_signal(pids, signal_number):
    for pid in pids:
        os.kill(pid, signal_number)


def pause_processes(pids, seconds):
    try:
        send_signal(pids, signal.SIGSTOP)
        time.sleep(seconds)
    finally:
        send_signal(pids, signal.SIGCONT)


def is_running(pid):
    try:
        return len(os.listdir(f"/proc/{pid}/task")) > 1
    except FileNotFoundError:
        return False


def summarize_timeline(options, case, metrics):
    """Returns the figures of the coordinators that the fault spares. `normal` is the median second before it."""
    spared_count = len(ZONES) - (case in ("kill_zone", "pause_zone", "slow_leader"))
    points = [point for point in metrics["endpoint_timeline"] if point["url_index"] < spared_count]
    summary = {"failed": sum(point.get("failed_count", 0) for point in points)}
    for name in ("dashboard", "commit"):
        def list_p99s(first_second, end_second, key=f"{name}_p99_ms"):
            return [point[key] for point in points if key in point and first_second <= point["second"] < end_second] or [0]

        end_second = options.fault_at + FAULT_SECONDS
        summary[f"{name}_normal_ms"] = statistics.median(list_p99s(0, options.fault_at - 1))
        summary[f"{name}_worst_ms"] = max(list_p99s(options.fault_at, end_second))
        for delay in (3, 10):
            p99s = list_p99s(options.fault_at + delay, end_second)
            summary[f"{name}_after_{delay}s_median_ms"] = statistics.median(p99s)
            summary[f"{name}_after_{delay}s_worst_ms"] = max(p99s)
    if "restart_second" in metrics:
        seconds = [point["second"] for point in points if "answered_count" in point]
        later_seconds = [second for second in seconds if second > metrics["restart_second"]]
        if later_seconds:
            summary["first_answer_seconds"] = min(later_seconds) + 1 - metrics["restart_second"]
        summary["ready_seconds"] = metrics["ready_second"] - metrics["restart_second"]
    return summary


def format_series(metrics, url_index):
    """Returns the dashboard p99 of each second in ms, with !N for N failed statements, or - if it has none."""
    points = {point["second"]: point for point in metrics["endpoint_timeline"] if point["url_index"] == url_index}
    cells = []
    for second in range(round(metrics["run_seconds"])):
        point = points.get(second, {})
        cell = f"{point['dashboard_p99_ms']:.0f}" if "dashboard_p99_ms" in point else "-"
        cells.append(cell + (f"!{point['failed_count']}" if "failed_count" in point else ""))
    return " ".join(cells)


def print_result(options, case, name, metrics):
    figures = summarize_timeline(options, case, metrics) if "endpoint_timeline" in metrics else {}
    keys = "merge_seconds checked_answers wrong_answers leader_was_hit result_rows first_row_seconds"
    keys += " first_pass_seconds second_pass_seconds"
    figures.update({key: metrics[key] for key in keys.split() if key in metrics})
    print(name, *(f"{key}={round(value, 2) if isinstance(value, float) else value}" for key, value in figures.items()))
    if "endpoint_timeline" in metrics:
        for url_index, label in enumerate(["follower 1", "follower 2", "leader"]):
            print(f"  {label}: {format_series(metrics, url_index)}")
    for error in metrics["errors"][:3]:
        print(f"  error: {error[:300]}")
    print(end="", flush=True)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("cases", metavar="CASE", nargs="+", choices=CASES, help=", ".join(CASES))
    parser.add_argument("--rate", type=int, required=True, help="dashboard queries/s, such as 40%% of the capacity")
    parser.add_argument("--fault-at", type=int, default=15, help="the second of the fault")
    parser.add_argument("--warm-up", type=int, default=15, help="seconds of each of the driver's two warm-up phases")
    parser.add_argument("--directory", type=Path, default=ROOT / "target/faults", help="for clusters and results")
    parser.add_argument("--data-directory", default=ROOT / "target/bench-data", help="for the generated files")
    parser.add_argument("--checkout", type=Path, default=ROOT, help="whose cluster runs")
    parser.add_argument("--workers", type=int, default=12, help="in all three zones")
    parser.add_argument("--scale", default="standard", help="of the data")
    parser.add_argument("--engine-cores", default="0-23", help="in taskset's syntax")
    parser.add_argument("--driver-cores", default="24-31", help="of the driver and the store")
    parser.add_argument("--worker-heap", default="5g", help="of each worker")
    parser.add_argument("--coordinator-heap", default="4g", help="of each coordinator")
    parser.add_argument("--driver-heap", default="12g", help="of the driver and its oracle")
    parser.add_argument("--cluster-arguments", default="--threads 2", help="further options of cluster start")
    parser.add_argument("--driver-arguments", default="", help="further options of the driver")
    parser.add_argument("--port", type=int, default=5433, help="of the first coordinator")
    parser.add_argument("--timeout", type=int, default=600, help="seconds for one run")
    parser.set_defaults(cloud=True, coordinators=len(ZONES))
    options = parser.parse_args()
    if options.workers < len(ZONES) or options.fault_at < 3:
        parser.error(f"--workers ({options.workers}) and --fault-at ({options.fault_at}) must be at least 3")
    options.directory = options.directory.resolve()
    return options


def main():
    options = parse_options()
    results = options.directory / "results"
    results.mkdir(parents=True, exist_ok=True)
    has_errors = False
    for case in options.cases:
        result_file = results / f"{case}-{len(list(results.glob(f'{case}-*.log'))) + 1}.json"
        (results / "load.json").unlink(missing_ok=True)
        metrics = FaultRun(options, case).run(result_file)
        result_file.write_text(json.dumps(metrics))
        has_errors |= bool(metrics["errors"])
        print_result(options, case, result_file.stem, metrics)
    return int(has_errors)


if __name__ == "__main__":
    raise SystemExit(main())
