"""Runs a coordinator in which C source replaces functions of the C library. Needs `cc`."""
import os
import subprocess
from unittest import mock

import psycopg

from _store_tools import Nodes


def start_preloaded_coordinator(nodes: Nodes, source: str, **environment: str) -> psycopg.Connection:
    library = nodes.directory / "preload.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-o", library, "-", "-ldl"], input=source, text=True, check=True)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library), **environment):
        nodes.start_node("coordinator", 0, nodes.directory / "store")
    return nodes.connect()
