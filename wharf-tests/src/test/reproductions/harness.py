"""Shared code of the reproduction scripts. Needs Python 3.10 or later and psycopg 3.

A script exits with 1 if the bug shows, 0 if it does not, and 2 if the script itself failed.
With `--control` it leaves the trigger out.

Environment: WHARF (path of bin/wharf), WHARF_PORT (the cluster's first port) and WHARF_TOOLS (see bin/test).
"""
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path

import psycopg

WHARF = os.path.abspath(os.environ.get("WHARF", "bin/wharf"))
BASE_PORT = int(os.environ.get("WHARF_PORT", "6400"))
TOOLS = Path(os.environ.get("WHARF_TOOLS", ".tools")).absolute()
IS_CONTROL = "--control" in sys.argv


class Violation(Exception):
    """A broken promise, with the expected and the actual value."""


class Cluster:
    """A temporary local cluster. `options` go to `wharf cluster start`. Clusters need ports at least 200 apart."""

    def __init__(self, *options: str, port: int = BASE_PORT, coordinators: int = 2, workers: int = 2,
                 heap: str = "1g", wharf: str = WHARF) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="wharf-repro-"))
        self.port = port
        self.wharf = wharf
        defaults = {"--port": port, "--coordinators": coordinators, "--workers": workers, "--worker-heap": heap,
                    "--coordinator-heap": heap, "--threads": 2, "--warm-up": 0, "--disk-cache": "256m"}
        given = {option.split("=")[0] for option in options}
        self.options = [*options, *(f"{name}={value}" for name, value in defaults.items() if name not in given)]

    def __enter__(self) -> "Cluster":
        try:
            self.run_command("cluster", "start", "--directory", str(self.directory), *self.options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.directory.glob("nodes/*"):
            self.signal_node(node.name, signal.SIGKILL)
        if os.environ.get("WHARF_KEEP"):
            print(f"kept {self.directory}")
        else:
            shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments: str, check: bool = True, timeout: float = 300) -> subprocess.CompletedProcess[str]:
        result = subprocess.run([self.wharf, *arguments], capture_output=True, text=True, timeout=timeout)
        if check and result.returncode:
            raise RuntimeError(f"wharf {' '.join(arguments)}: {result.stdout[-1000:]}{result.stderr[-1000:]}")
        return result

    def start_stopped_nodes(self) -> None:
        self.run_command("cluster", "start", "--directory", str(self.directory))

    def stop(self) -> None:
        self.run_command("cluster", "stop", "--directory", str(self.directory))

    def get_pid(self, node: str) -> int | None:
        """Returns the process id of a node such as `worker-0`, or None if it is not running."""
        try:
            pid = int((self.directory / "nodes" / node / "pid").read_text().split()[0])
            return pid if str(self.directory) in Path(f"/proc/{pid}/cmdline").read_text() else None
        except OSError:
            return None

    def signal_node(self, node: str, signal_number: int) -> None:
        if pid := self.get_pid(node):
            os.kill(pid, signal_number)

    def connect(self, coordinator: int = 0, user: str = "wharf", **parameters: object) -> psycopg.Connection:
        return psycopg.connect(host="127.0.0.1", port=self.port + coordinator, user=user, dbname="wharf",
                               **{"autocommit": True, "connect_timeout": 30, **parameters})


def expect_equal(actual: object, expected: object, description: str) -> None:
    if actual != expected:
        raise Violation(f"{description}: expected {expected!r}, got {actual!r}")


def run_case(case: Callable[[], None]) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        case()
    except Violation as violation:
        print(f"BUG: {violation}")
        sys.exit(1)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("passed")
