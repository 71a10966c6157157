"""After the coordinators are replaced at new addresses, a running worker without a route to S3 must relay its store requests through them.

Control: the coordinator is restarted at the same address.
"""
import os
import socket
import threading

os.environ["WHARF_JAVA_OPTIONS"] = "-Xmx600m"
from _store_tools import Minio, Nodes, create_directory, fetch_rows_or_error
from harness import BASE_PORT, IS_CONTROL, expect_equal, run_case

STORE = "s3://lake/wharf"


class TcpProxy:
    def __init__(self, port: int, target_port: int) -> None:
        self.target_port = target_port
        self.sockets = [socket.create_server(("127.0.0.1", port))]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        try:
            while True:
                client = self.sockets[0].accept()[0]
                server = socket.create_connection(("127.0.0.1", self.target_port))
                self.sockets += [client, server]
                for pair in (client, server), (server, client):
                    threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()
        except OSError:
            return

    @staticmethod
    def forward_bytes(source: socket.socket, target: socket.socket) -> None:
        try:
            while content := source.recv(65536):
                target.sendall(content)
            target.shutdown(socket.SHUT_WR)
        except OSError:
            return

    def close(self) -> None:
        for connection in self.sockets:
            try:
                connection.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
            connection.close()


def check_relay() -> None:
    with create_directory() as directory, Minio() as minio, Nodes(directory) as nodes:
        proxy = TcpProxy(BASE_PORT + 5, minio.port)
        nodes.start_node("coordinator", 0, STORE, *minio.options)
        session = nodes.connect()
        session.execute("CREATE TABLE t AS SELECT g AS id, md5(g::text) AS name FROM generate_series(1, 1000000) g")
        session.close()
        nodes.start_node("worker", 0, STORE, f"--s3-endpoint=http://127.0.0.1:{BASE_PORT + 5}", *minio.options[1:], "--disk-cache=0",
                         "--disabled-fast-paths=CACHE_WARMING")
        nodes.connect(worker_count=1).close()
        nodes.stop_node("coordinator-0")
        index = 0 if IS_CONTROL else 1
        nodes.start_node("coordinator", index, STORE, *minio.options, f"--coordinators=127.0.0.1:{BASE_PORT + 1100 + index}")
        session = nodes.connect(index, worker_count=1)
        proxy.close()
        expect_equal(fetch_rows_or_error(session, "SELECT count(*) FROM t WHERE name LIKE '%%' || substr(name, 3, 1) || '%%'"), [(1000000,)],
                     "result beside the worker without a route to S3")
        log_lines = (directory / f"coordinator-{index}.log").read_text().splitlines()
        expect_equal(any("retrying a task" in line and "could not read s3://" in line for line in log_lines), False, "a task failed to read the store")


run_case(check_relay)
