"""A client that stops reading the rows of `DELETE ... RETURNING` does not block an ERASE."""
import time

from _guards import try_execute
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_stalled_client() -> None:
    with Cluster(coordinators=1, workers=1) as cluster:
        administrator = cluster.connect()
        administrator.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT id, md5(id::text) AS note FROM generate_series(1, 1500000) id")
        administrator.execute("CREATE USER engineer; GRANT SELECT, DELETE ON t TO engineer")
        stalled = cluster.connect(user="engineer", options="-c statement_timeout=10s -c idle_in_transaction_session_timeout=10s")
        statement = "BEGIN; DELETE FROM t WHERE id % 3 = 0" if IS_CONTROL else "DELETE FROM t WHERE id % 3 = 0 RETURNING *"
        stalled.pgconn.send_query(statement.encode())
        time.sleep(15)
        administrator.execute("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'engineer'")
        administrator.execute("SET statement_timeout = '20s'")
        outcome = try_execute(administrator, "ERASE FROM t WHERE id = 9")
        print(administrator.execute("SELECT state, phase, elapsed_ms FROM system.queries WHERE user_name = 'engineer'").fetchall())
        expect_equal(outcome, "ok", "ERASE after the stalled statement's timeout and cancellation")


run_case(check_stalled_client)
