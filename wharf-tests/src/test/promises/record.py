#!/usr/bin/env python3
"""Records what clients send to a cluster and get back while its nodes fail. See check.py.

It needs root, iproute2, util-linux, psycopg 3, NumPy, PyArrow and about 20 GB of memory. All processes run
in private network and PID namespaces, so they reach no other host and end with this one.
"""

import argparse
import multiprocessing
import os
import pathlib
import random
import sys
import time
import traceback

import schema
from cluster import Cluster
from faults import FAULTS, FaultInjector
from interaction_workloads import InteractionClient, list_interaction_clients
from session import Recorder, Session
from workloads import list_clients

CLIENT_EXIT_TIMEOUT_SECONDS = 120


def run_client(cluster, name, seed, origin, deadline, method, *arguments):
    random.seed(f"{seed} {name}")
    client = InteractionClient(cluster, name, origin, deadline)
    try:
        method(client, *arguments)
    except Exception:
        client.recorder.write_event("client_error", time.monotonic(), message=traceback.format_exc())


def wait_for_clients(processes, recorder):
    deadline = time.monotonic() + CLIENT_EXIT_TIMEOUT_SECONDS
    for process in processes:
        process.join(max(0, deadline - time.monotonic()))
        if process.is_alive():
            recorder.write_event("client_error", time.monotonic(), message=f"{process.name} did not finish")
            process.kill()


def record_run(cluster, options):
    recorder = Recorder(cluster.directory, "main")
    session = Session(cluster, recorder)
    for statement in schema.SETUP_STATEMENTS:
        event = session.record_statement("setup", statement.replace("{password}", cluster.password))
        if event["outcome"] != "ok":
            raise RuntimeError(f"{statement} failed: {event['message']}")
    session.close()
    injector = FaultInjector(cluster, recorder, options.seed)
    injector.save_disks()

    origin = time.monotonic()
    deadline = origin + options.seconds

    def start_client(name, *arguments):
        process = multiprocessing.get_context("fork").Process(
            target=run_client, name=name, args=(cluster, name, options.seed, origin, deadline, *arguments)
        )
        process.start()
        return process

    clients = list_clients(cluster) + list_interaction_clients()
    processes = [start_client(f"{client[0].__name__}-{i}", *client) for i, client in enumerate(clients)]
    injector.inject_faults(deadline - 10, options.faults)
    recorder.write_event(
        "run", origin, deadline=deadline, seed=options.seed, wall_clock_offset=time.time() - time.monotonic()
    )
    time.sleep(max(0, deadline - time.monotonic()))
    wait_for_clients(processes, recorder)
    final_methods = (InteractionClient.read_final_state, InteractionClient.purge_and_search_parcels)
    wait_for_clients([start_client(f"final-{i}", method) for i, method in enumerate(final_methods)], recorder)
    injector.restart_exited_nodes()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=pathlib.Path, help="a new directory for the record, the nodes and the store")
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1, help="decides the faults and the clients' statements")
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS, metavar="ACTION:TARGET")
    options = parser.parse_args()
    if "WHARF_IN_NAMESPACE" not in os.environ:
        os.environ["WHARF_IN_NAMESPACE"] = "true"
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, *sys.argv])
    directory = options.directory.resolve()
    (directory / "record").mkdir(parents=True)
    (directory / "exports").mkdir()
    cluster = Cluster(directory, options.workers)
    cluster.adopted_directory.mkdir(parents=True)
    try:
        cluster.start()
        record_run(cluster, options)
    finally:
        cluster.stop()


if __name__ == "__main__":
    main()
