"""VACUUM logs its watermark before it deletes anything, so it cannot free an S3 store that refuses every PUT with 507.

Control: the store has space.
"""
import re
import socket
from contextlib import suppress

from _paused_committer import STORE, StallingProxy
from _store_tools import Minio, Nodes, create_directory
from _wire import get_sqlstate, run_statements
from harness import IS_CONTROL, expect_equal, run_case

ERROR_BODY = b"<Error><Code>XMinioStorageFull</Code><Message>The store is full.</Message></Error>"
ERROR_RESPONSE = b"HTTP/1.1 507 Insufficient Storage\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(ERROR_BODY), ERROR_BODY)


class FullStoreProxy(StallingProxy):
    """Once `is_armed` is set, answers each PUT with 507."""

    def copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        is_refused = False
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if self.is_armed and not is_refused and re.match(rb"PUT /lake/", data):
                    is_refused = True
                    source.sendall(ERROR_RESPONSE)
                if not is_refused:
                    target.sendall(data)
            target.shutdown(socket.SHUT_WR)


def check_vacuum() -> None:
    with Minio() as minio, create_directory() as directory, Nodes(directory) as nodes:
        proxy = FullStoreProxy(minio.port)
        nodes.start_node("coordinator", 0, STORE, f"--s3-endpoint=http://127.0.0.1:{proxy.port}", *minio.options[1:])
        connection = nodes.connect()
        run_statements(connection, "CREATE TABLE t AS SELECT generate_series(1, 100000) AS id", "DROP TABLE t")
        proxy.is_armed = not IS_CONTROL
        expect_equal(get_sqlstate(connection, "VACUUM RETAIN '0 seconds'"), None, "SQLSTATE of VACUUM on a full store")


run_case(check_vacuum)
