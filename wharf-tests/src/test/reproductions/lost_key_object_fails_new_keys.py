"""After the loss of one object of idempotency keys, writes with new keys fail until its keys expire.

Control: no object is deleted.
"""
import time

from _guards import try_execute
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def format_write(key: str) -> str:
    return f"SET LOCAL wharf.idempotency_key = '{key}'; DELETE FROM t WHERE id = 0"


def check_new_key() -> None:
    with Cluster(coordinators=1, workers=1) as cluster:
        with cluster.connect() as connection:
            connection.execute("CREATE TABLE t (id int)")
            for index in range(500):
                connection.execute(format_write(f"{index:0250}"))
            while not connection.execute("SELECT 1 FROM system.idempotency_runs").fetchall():
                time.sleep(0.1)
        cluster.stop()
        for part in [] if IS_CONTROL else cluster.directory.glob("store/data/0/*.idempotency"):
            part.unlink()
        cluster.start_stopped_nodes()
        expect_equal(try_execute(cluster.connect(), format_write("new")), "ok", "outcome of a new key")


run_case(check_new_key)
