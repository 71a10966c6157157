"""A failed login is in the audit log although its coordinator crashes just afterward."""
import signal
import time

import psycopg
from harness import IS_CONTROL, Cluster, expect_equal, run_case

FAILED_LOGINS = "SELECT count(*) FROM system.audit_log WHERE category = 'login' AND outcome = 'failed' AND user_name IS NULL"


def count_failed_logins(cluster: Cluster, expected_count: int) -> int:
    deadline = time.monotonic() + 25
    with cluster.connect() as connection:
        while (count := connection.execute(FAILED_LOGINS).fetchone()[0]) < expected_count and time.monotonic() < deadline:
            time.sleep(1)
    return count


def check_logins() -> None:
    with Cluster(coordinators=1, workers=1) as cluster:
        # A flush may fall between one login and its crash, but hardly between all three.
        for login_count in range(1, 4):
            try:
                cluster.connect(user="unknown")
            except psycopg.OperationalError:
                pass
            if not IS_CONTROL:
                cluster.signal_node("coordinator-0", signal.SIGKILL)
                while cluster.get_pid("coordinator-0"):
                    time.sleep(0.1)
                cluster.start_stopped_nodes()
            expect_equal(login_count - count_failed_logins(cluster, login_count), 0, "lost logins")


run_case(check_logins)
