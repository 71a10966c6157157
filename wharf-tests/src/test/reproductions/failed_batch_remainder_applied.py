"""The keyless remainder of a failed keyed batch is still applied twice if the keyed part exceeds 1 MiB.

Promise: a resent batch is never partly applied twice. See journal/bugs/failed-batch-remainder.md.

One socket write holds: SET LOCAL key; a statement that times out; 200 INSERTs of 6 KB; Sync; a keyless INSERT; Sync.
It is sent a second before the failure. The client resends the batch without the timeout.
Expected: 55000 for the remainder of the failed run, and one row. Actual: two rows.

Cause (1a6c6506): TransactionController.rollBack marks only the messages that InboundQueue has decoded at the time of the error, not those at
the Sync that ends the failed transaction. The queue holds 1 MiB, or since 9266607c 8 KiB while other connections fill theirs.
The control has INSERTs of 1 KB.
"""
import threading

from _wire import SYNC, WireClient, encode_statement
from harness import IS_CONTROL, Cluster, expect_equal, run_case

BODY = "x" * (1000 if IS_CONTROL else 6000)


def send_batch(port: int, timeout_millis: int) -> None:
    statements = ["SET LOCAL wharf.idempotency_key = 'batch'", f"SET LOCAL statement_timeout = {timeout_millis}", "SELECT pg_sleep(2)",
                  *[f"INSERT INTO keyed VALUES ('{BODY}')"] * 200]
    data = b"".join(map(encode_statement, statements)) + SYNC + encode_statement("INSERT INTO remainder VALUES (1)") + SYNC
    client = WireClient(port)
    threading.Thread(target=client.socket.sendall, args=(data,), daemon=True).start()
    try:
        for _ in range(2):
            print([value for kind, value in client.read_until("Z") if kind in "EC"][-1])
    except (EOFError, ConnectionError):
        print("connection ended")


def check_remainder() -> None:
    with Cluster(coordinators=1, workers=1) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE keyed (body text); CREATE TABLE remainder (id int)")
        send_batch(cluster.port, 1000)
        send_batch(cluster.port, 0)
        expect_equal(connection.execute("SELECT count(*) FROM remainder").fetchone()[0], 1, "rows of the keyless INSERT")


run_case(check_remainder)
