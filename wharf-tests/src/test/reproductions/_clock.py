"""Runs a coordinator under a shifted wall clock. Needs `cc`."""
import os
import subprocess
from unittest import mock

import psycopg

from _store_tools import Nodes

LIBRARY_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("CLOCK_OFFSET_SECONDS"));
  return result;
}
"""


def restart_coordinator(nodes: Nodes, offset_days: float) -> psycopg.Connection:
    library = nodes.directory / "shift_clock.so"
    if not library.exists():
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"], input=LIBRARY_SOURCE, text=True, check=True)
    nodes.kill_all()
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library), CLOCK_OFFSET_SECONDS=str(round(offset_days * 86400))):
        nodes.start_node("coordinator", 0, nodes.directory / "store")
    return nodes.connect()
