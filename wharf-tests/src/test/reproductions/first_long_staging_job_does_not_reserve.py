"""The first run of a long job that stages a table and then changes it does not reserve its source, so a concurrent UPDATE aborts it instead of waiting.

Control: the transaction is SERIALIZABLE.
"""
from _wire import get_sqlstate, run_statements
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_job() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as job, cluster.connect() as other:
        run_statements(other, "CREATE TABLE t AS SELECT id, 0 AS v FROM generate_series(1, 1000000) id", "SET lock_timeout = '300ms'")
        run_statements(job, f"BEGIN ISOLATION LEVEL {'SERIALIZABLE' if IS_CONTROL else 'READ COMMITTED'}",
                       "SET LOCAL wharf.reservation_idle_timeout = '1min'", "CREATE TEMPORARY TABLE staged AS TABLE t")
        states = [get_sqlstate(other, "UPDATE t SET v = 1 WHERE id = 1"), get_sqlstate(job, "TRUNCATE t; INSERT INTO t TABLE staged; COMMIT")]
        expect_equal(states, ["55P03", None], "SQLSTATEs of an UPDATE and of the job")


run_case(check_job)
