"""Injects faults, and records when each began and when its nodes were ready again."""

import concurrent.futures
import itertools
import random
import signal
import time

from cluster import ZONES

# Each cycle runs all of these in a random order. In "a+b", b hits another node while a lasts.
FAULTS = """
    kill:worker kill:worker kill:coordinator kill:leader kill:worker_and_leader kill:zone kill:store
    kill:all_coordinators kill:all_nodes drain:worker drain:leader
    pause:worker pause:coordinator pause:leader pause:worker_and_leader pause:store
    isolate:worker isolate:coordinator isolate:leader isolate:zone
    cut_store:worker cut_store:coordinator cut_store:leader
    cut_peers:worker cut_peers:leader cut_inbound:worker cut_inbound:leader
    isolate:leader+kill:coordinator pause:leader+kill:coordinator cut_peers:leader+cut_store:coordinator
    pause:store+kill:leader pause:worker+kill:worker
""".split()
DURATIONS_SECONDS = (0.5, 2, 4, 8, 12)
OUTER_DURATION_SECONDS = 18


class FaultInjector:
    def __init__(self, cluster, recorder, seed):
        self.cluster = cluster
        self.recorder = recorder
        self.random = random.Random(seed)

    def save_disks(self):
        for node in self.cluster.coordinators + self.cluster.workers:
            node.process.send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            self.cluster.save_disk(node)
            node.process.send_signal(signal.SIGCONT)

    def inject_faults(self, deadline, faults):
        while True:
            for fault in self.random.sample(faults, len(faults)):
                time.sleep(self.random.uniform(2, 5))
                self.restart_exited_nodes()
                if time.monotonic() > deadline:
                    return
                self._inject_overlapping_faults([part.split(":") for part in fault.split("+")])

    def _inject_overlapping_faults(self, faults):
        node_lists = []
        for _, target in faults:
            nodes = self._select_nodes(target)
            while nodes in node_lists:
                nodes = self._select_nodes(target)
            node_lists.append(nodes)
        durations = [OUTER_DURATION_SECONDS] * (len(faults) - 1) + [self.random.choice(DURATIONS_SECONDS)]
        with concurrent.futures.ThreadPoolExecutor() as executor:
            futures = []
            for (action, target), nodes, duration in zip(faults, node_lists, durations):
                time.sleep(self.random.uniform(0, 2) if futures else 0)
                futures.append(executor.submit(self._inject_fault, action, target, nodes, duration))
            for future in futures:
                future.result()

    def restart_exited_nodes(self):
        for node in self.cluster.nodes:
            if node.process.poll() is not None:
                self.recorder.write_event("exit", time.monotonic(), node=node.name, code=node.process.returncode)
                self.cluster.start_node(node)
                self.cluster.wait_until_ready(node)

    def _find_leader(self):
        """Returns the leader, or a random coordinator if there is none."""
        coordinators = self.cluster.coordinators
        fallback = self.random.choice(coordinators)
        return next(filter(self.cluster.is_leader, coordinators), fallback)

    def _select_nodes(self, target):
        cluster = self.cluster
        match target:
            case "worker":
                return [self.random.choice(cluster.workers)]
            case "coordinator":
                return [self.random.choice(cluster.coordinators)]
            case "leader":
                return [self._find_leader()]
            case "worker_and_leader":
                return [self.random.choice(cluster.workers), self._find_leader()]
            case "zone":
                zone = self.random.choice(ZONES)
                return [node for node in cluster.nodes if node.zone == zone]
            case "store":
                return [cluster.store]
            case "all_coordinators":
                return cluster.coordinators
            case "all_nodes":
                return cluster.coordinators + cluster.workers

    def _get_links(self, action, nodes):
        others = [node for node in self.cluster.nodes if node not in nodes]
        if action == "cut_store":
            others = [self.cluster.store]
        elif action != "isolate":
            others.remove(self.cluster.store)
        links = list(itertools.product(others, nodes))
        return links if action == "cut_inbound" else links + list(itertools.product(nodes, others))

    def _inject_fault(self, action, target, nodes, duration):
        disks = {}
        start = time.monotonic()
        if action in ("kill", "drain"):
            for node in nodes:
                node.process.send_signal(signal.SIGKILL if action == "kill" else signal.SIGTERM)
            for node in nodes:
                node.process.wait()
                if node.role != "store":
                    disks[node.name] = self.random.choice(("kept", "old", "empty"))
                    self.cluster.replace_disk(node, disks[node.name])
                    if disks[node.name] == "kept":
                        self.cluster.save_disk(node)
            time.sleep(duration if len(nodes) <= 2 else duration / 2)
            for node in nodes:
                self.cluster.start_node(node)
        elif action == "pause":
            for node in nodes:
                node.process.send_signal(signal.SIGSTOP)
            time.sleep(duration)
            for node in nodes:
                node.process.send_signal(signal.SIGCONT)
        else:
            links = self._get_links(action, nodes)
            self.cluster.set_links_blocked(links, True)
            time.sleep(duration)
            self.cluster.set_links_blocked(links, False)
        healed = time.monotonic()

        def measure_ready_time(node):
            return time.monotonic() if self.cluster.wait_until_ready(node) else None

        with concurrent.futures.ThreadPoolExecutor(len(nodes)) as executor:
            ready_times = dict(zip((node.name for node in nodes), executor.map(measure_ready_time, nodes)))
        self.recorder.write_event(
            "fault", start, action=action, target=target, disks=disks, healed=healed, ready_times=ready_times
        )
