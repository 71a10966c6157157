"""Two coordinators on MinIO, of which the committer is paused within the PUT of a log entry.

MinIO locks the name of a conditional PUT until it has the body, and other requests to that slot wait for the lock.
A proxy fixes the moment of the pause: it forwards the request's headers and withholds its body.
"""
import re
import signal
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import psycopg
from _store_tools import Minio, Nodes, create_directory, fetch_rows, try_execute
from harness import BASE_PORT, IS_CONTROL

STORE = "s3://lake/wharf"


class StallingProxy:
    """Once `is_armed` is set, withholds the body of each PUT of a log entry."""

    def __init__(self, target_port: int) -> None:
        self.target_port = target_port
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.is_armed = False
        self.has_stalled = threading.Event()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            server = socket.create_connection(("127.0.0.1", self.target_port))
            for sockets in ((client, server), (server, client)):
                threading.Thread(target=self.copy_bytes, args=sockets, daemon=True).start()

    def copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if self.is_armed and (headers := re.match(rb"PUT /lake/wharf/log/.*?\r\n\r\n", data, re.DOTALL)):
                    target.sendall(headers[0])
                    self.has_stalled.set()
                    return
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)


@contextmanager
def connect_beside_paused_committer() -> Iterator[psycopg.Connection]:
    """Yields a session with a timeout of 5 s. Control: the committer is paused between two commits."""
    with Minio(BASE_PORT + 5) as minio, create_directory() as directory, Nodes(directory, coordinator_count=2) as nodes:
        proxy = StallingProxy(minio.port)
        nodes.start_node("coordinator", 0, STORE, f"--s3-endpoint=http://127.0.0.1:{proxy.port}", *minio.options[1:])
        writer = nodes.connect(0)
        writer.execute("CREATE TABLE t (id int)")  # The first coordinator takes the lease.
        nodes.start_node("coordinator", 1, STORE, *minio.options)
        reader = nodes.connect(1)
        assert fetch_rows(reader, "SELECT count(*) FROM t") == [(0,)]
        reader.execute("SET statement_timeout = '5s'")
        if not IS_CONTROL:
            proxy.is_armed = True
            threading.Thread(target=try_execute, args=(writer, "CREATE SCHEMA unrelated"), daemon=True).start()
            assert proxy.has_stalled.wait(60), "coordinator-0 sent no log entry"
        nodes.processes["coordinator-0"].send_signal(signal.SIGSTOP)
        yield reader
