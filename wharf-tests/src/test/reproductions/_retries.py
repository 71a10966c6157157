"""Retries a transaction on its connection, with a conflicting write of another session inside each attempt."""
import psycopg

from _wire import get_sqlstate, run_statements
from harness import Cluster, expect_equal

MAX_ATTEMPT_COUNT = 4


def check_retry_commits(cluster: Cluster, isolation_level: str, first_statement: str, conflicting_write: str, *later_statements: str) -> None:
    """Only the first attempt may fail with 40001. In the second, `conflicting_write` must wait for the reservation."""
    connection, other = cluster.connect(), cluster.connect()
    other.execute("SET lock_timeout = '300ms'")
    failure_count = 0
    while failure_count < MAX_ATTEMPT_COUNT:
        try:
            run_statements(connection, f"BEGIN ISOLATION LEVEL {isolation_level}", "SET LOCAL wharf.reservation_idle_timeout = '1min'", first_statement)
            state = get_sqlstate(other, conflicting_write)
            assert state in (None, "55P03"), f"the conflicting write failed with {state}"
            run_statements(connection, *later_statements, "COMMIT")
            break
        except psycopg.errors.SerializationFailure:
            failure_count += 1
            connection.execute("ROLLBACK")
    expect_equal(failure_count, 1, "attempts with 40001")
