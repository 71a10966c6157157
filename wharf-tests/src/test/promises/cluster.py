"""Runs a simulated store, coordinators and workers, each in its own network namespace.

The calling process must be in a private network namespace. That namespace routes between the
nodes and holds the clients, so a partition never separates a client from a coordinator.
"""

import base64
import dataclasses
import http.client
import os
import pathlib
import re
import secrets
import shutil
import signal
import socket
import subprocess
import time

LAUNCHER = pathlib.Path(__file__).resolve().parents[4] / "bin" / "wharf"
SQL_PORT, HTTP_PORT, STORE_PORT, RPC_PORT = 3600, 3650, 3700, 4700
ZONES = ("a", "b", "c")
STORE_URI = "s3://lake/wharf"
START_TIMEOUT_SECONDS = 120


@dataclasses.dataclass
class Node:
    name: str
    role: str
    zone: str | None
    index: int
    directory: pathlib.Path
    namespace_holder: subprocess.Popen | None = None
    process: subprocess.Popen | None = None

    @property
    def host(self):
        return f"10.77.{self.index}.2"

    @property
    def local_directory(self):
        return self.directory / "local"


def run_command(*arguments):
    subprocess.run([str(argument) for argument in arguments], check=True)


def wait_until(condition, timeout_seconds):
    """Returns whether condition() became true within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def is_listening(host, port):
    try:
        socket.create_connection((host, port), timeout=1).close()
        return True
    except OSError:
        return False


def create_environment(heap):
    return os.environ | {
        "WHARF_JAVA_OPTIONS": f"-Xmx{heap}",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
        "AWS_EC2_METADATA_DISABLED": "true",
    }


class Cluster:
    def __init__(self, directory, worker_count):
        self.directory = directory
        self.adopted_directory = directory / "lake" / "adopted"
        self.password = secrets.token_hex(16)
        self.nodes = []
        self.store = self._add_node("store", "store", None)
        self.coordinators = [self._add_node(f"c{i}", "coordinator", ZONES[i]) for i in range(3)]
        self.workers = [self._add_node(f"w{i}", "worker", ZONES[i % 3]) for i in range(worker_count)]

    def _add_node(self, name, role, zone):
        node = Node(name, role, zone, len(self.nodes) + 1, self.directory / "nodes" / name)
        node.directory.mkdir(parents=True)
        self.nodes.append(node)
        return node

    def start(self):
        (self.directory / "password").write_text(self.password)
        (self.directory / "secret").write_text(secrets.token_hex(32))
        run_command("ip", "link", "set", "lo", "up")
        run_command("sysctl", "-qw", "net.ipv4.ip_forward=1")
        for node in self.nodes:
            self._create_namespace(node)
        for nodes in ([self.store], self.coordinators + self.workers):
            for node in nodes:
                self.start_node(node)
            for node in nodes:
                if not self.wait_until_ready(node):
                    raise RuntimeError(f"{node.name} did not start: see {node.directory / 'log'}")

    def _create_namespace(self, node):
        node.namespace_holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        pid = node.namespace_holder.pid
        wait_until(lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"), 10)
        link, gateway = f"link{node.index}", f"10.77.{node.index}.1"
        run_command("ip", "link", "add", "name", link, "type", "veth", "peer", "name", "eth0", "netns", pid)
        run_command("ip", "address", "add", f"{gateway}/24", "dev", link)
        run_command("ip", "link", "set", link, "up")
        for command in (
            "link set lo up",
            f"address add {node.host}/24 dev eth0",
            "link set eth0 up",
            f"route add default via {gateway}",
        ):
            run_command("nsenter", "--target", pid, "--net", "ip", *command.split())

    def get_s3_options(self):
        endpoint = f"http://{self.store.host}:{STORE_PORT}"
        return ["--s3-endpoint", endpoint, "--s3-region", "simulated", "--s3-path-style"]

    def _get_arguments(self, node):
        if node.role == "store":
            return [
                "store-server", "--directory", node.local_directory, "--host", node.host, "--port", STORE_PORT,
                "--latency-ms", 20, "--write-latency-ms", 50, "--error-percent", 0.3, "--lost-reply-percent", 0.3,
            ]  # fmt: skip
        arguments = [
            node.role, "--address", f"{node.host}:{RPC_PORT}", "--zone", node.zone,
            "--coordinators", ",".join(f"{peer.host}:{RPC_PORT}" for peer in self.coordinators),
            "--store", STORE_URI, *self.get_s3_options(), "--secret-file", self.directory / "secret",
            "--local-directory", node.local_directory, "--disk-cache", "128m", "--threads", 2, "--warm-up", 0,
        ]  # fmt: skip
        if node.role == "coordinator":
            arguments += ["--host", node.host, "--port", SQL_PORT, "--password-file", self.directory / "password"]
            arguments += ["--drain-grace-period", 2]
        return arguments

    def start_node(self, node):
        heap = {"store": "1g", "coordinator": "2g", "worker": "1500m"}[node.role]
        command = ["nsenter", "--target", node.namespace_holder.pid, "--net", LAUNCHER, *self._get_arguments(node)]
        with open(node.directory / "log", "ab") as log:
            # In the caller's process group, a paused node would get SIGHUP when the starting shell exits.
            node.process = subprocess.Popen(
                [str(argument) for argument in command],
                env=create_environment(heap),
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def is_ready(self, node):
        if node.role != "coordinator":
            return is_listening(node.host, STORE_PORT if node.role == "store" else RPC_PORT)
        return self._fetch_page(node, "/ready") is not None

    def is_leader(self, node):
        return re.search(r"^wharf_committer 1", self._fetch_page(node, "/metrics") or "", re.MULTILINE) is not None

    def _fetch_page(self, node, path):
        """Returns the body of a response with status 200, or None."""
        credentials = base64.b64encode(f"wharf:{self.password}".encode()).decode()
        connection = http.client.HTTPConnection(node.host, HTTP_PORT, timeout=2)
        try:
            connection.request("GET", path, headers={"Authorization": f"Basic {credentials}"})
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def wait_until_ready(self, node):
        has_ended = wait_until(lambda: node.process.poll() is not None or self.is_ready(node), START_TIMEOUT_SECONDS)
        return has_ended and node.process.poll() is None

    def set_links_blocked(self, links, is_blocked):
        """Drops, or stops dropping, the packets of each (source, destination) pair of nodes."""
        action = "add" if is_blocked else "del"
        rules = "".join(f"rule {action} from {source.host} to {target.host} blackhole\n" for source, target in links)
        subprocess.run(["ip", "-batch", "-"], input=rules, text=True, check=True)

    def replace_disk(self, node, disk):
        """Gives a stopped node its "kept" disk, an "empty" one, or the "old" one of save_disk."""
        if disk != "kept":
            shutil.rmtree(node.local_directory)
        if disk == "old":
            run_command("tar", "-xf", node.directory / "old.tar", "-C", node.directory)

    def save_disk(self, node):
        """Archives the local directory of a stopped or paused node. A plain copy would keep every purge `residual`."""
        run_command("tar", "-cSf", node.directory / "old.tar", "-C", node.directory, node.local_directory.name)

    def stop(self):
        for node in self.nodes:
            for process in filter(None, (node.process, node.namespace_holder)):
                process.send_signal(signal.SIGKILL)
                process.wait()
