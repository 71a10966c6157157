"""A disconnection cancels a statement behind which over 1 MiB of pipelined messages wait."""
import time

from _wire import SYNC, WireClient, encode_bind, encode_execute, encode_parse, encode_statement, fetch_rows
from harness import IS_CONTROL, Cluster, expect_equal, run_case

OTHER_SESSIONS = "SELECT count(*) - 1 FROM system.sessions"


def check_disconnection():
    with Cluster(coordinators=1, workers=1) as cluster:
        observer = cluster.connect()
        observer.execute("CREATE TABLE notes (content text)")
        client = WireClient(cluster.port)
        client.socket.sendall(encode_statement("INSERT INTO notes SELECT pg_sleep(60)") + encode_parse("INSERT INTO notes VALUES ($1)")
                              + encode_bind(values=[b"x" * (1000 if IS_CONTROL else 1_100_000)]) + encode_execute() + SYNC)
        time.sleep(2)
        client.close()
        deadline = time.monotonic() + 15
        while fetch_rows(observer, OTHER_SESSIONS) != [(0,)] and time.monotonic() < deadline:
            time.sleep(0.2)
        expect_equal(fetch_rows(observer, OTHER_SESSIONS), [(0,)], "other sessions 15 s after the disconnection")


run_case(check_disconnection)
