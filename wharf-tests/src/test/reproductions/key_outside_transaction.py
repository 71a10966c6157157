"""The uses of an idempotency key that commit 05041ce6 got wrong, all of which set it outside its transaction.

Each case requires that form to end the connection with 55000, and then repeats the scenario with the key inside its transaction.
"""
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import psycopg
from _wire import WireClient, encode_query, fetch_rows, get_sqlstate
from harness import Cluster, Violation, expect_equal, run_case


def require_refusal(port, statements):
    """Sends all statements, as `psql -f` does. The first sets a key, and no later one may run.

    Some versions of psycopg drop the SQLSTATE of an error that the end of the connection follows.
    """
    client = WireClient(port)
    expect_equal(client.exchange_messages(encode_query(statements[0]), "EZ")[-1], ("E", "55000"), f"result of {statements[0]}")
    for statement in statements[1:]:
        with suppress(EOFError, ConnectionError):
            raise Violation(f"{statement}: expected a closed connection, got {client.exchange_messages(encode_query(statement))}")
    client.close()


def build_transaction(key, *writes):
    return ["BEGIN", f"SET LOCAL wharf.idempotency_key = '{key}'", *writes, "COMMIT"]


def run_statements(connection, statements):
    return [get_sqlstate(connection, statement) for statement in statements]


def check_failed_savepoint(cluster):
    connection = cluster.connect()
    connection.execute("CREATE TABLE loads (id int NOT NULL); CREATE TABLE job_log (message text)")
    require_refusal(cluster.port, ["SET wharf.idempotency_key = 'load'", "INSERT INTO job_log VALUES ('failed')"])
    require_refusal(cluster.port, ["SET LOCAL wharf.idempotency_key = 'load'", "INSERT INTO job_log VALUES ('failed')"])
    with suppress(psycopg.errors.NotNullViolation), connection.transaction():
        connection.execute("SET wharf.idempotency_key = 'load'")
        with connection.transaction():
            connection.execute("INSERT INTO loads VALUES (1), (NULL)")
    connection.execute("INSERT INTO job_log VALUES ('failed')")
    expect_equal(fetch_rows(connection, "SELECT count(*) FROM job_log"), [(1,)], "rows of the job log")
    expect_equal(fetch_rows(connection, "RESOLVE IDEMPOTENCY KEY 'load'")[0][0], False, "`committed` for the failed load")


def check_keyless_writes_beside_retries(cluster):
    counter = cluster.connect(0)
    counter.execute("CREATE TABLE counters AS SELECT 0 AS total")
    for _ in range(2):
        require_refusal(cluster.port + 1, ["SET wharf.idempotency_key = 'nightly'", "DELETE FROM counters"])
        with cluster.connect(1) as job:
            expect_equal(run_statements(job, build_transaction("nightly", "DELETE FROM missing")), [None, None, "42P01", None], "failed job")
        lost_job = cluster.connect(1)
        run_statements(lost_job, build_transaction("nightly")[:2])
        lost_job.close()
        expect_equal(get_sqlstate(counter, "UPDATE counters SET total = total + 1"), None, "SQLSTATE of the unrelated UPDATE")
    expect_equal(fetch_rows(counter, "SELECT total FROM counters"), [(2,)], "counter")


def check_resend_around_equal_write(cluster):
    def list_writes(job):
        return [f"INSERT INTO shipments VALUES ({job})", "UPDATE totals SET shipment_count = shipment_count + 1"]

    resender = cluster.connect()
    resender.execute("CREATE TABLE shipments (id int); CREATE TABLE totals AS SELECT 0 AS shipment_count")
    require_refusal(cluster.port, ["SET wharf.idempotency_key = 'job-1'", *list_writes(1)])
    first_job = build_transaction("job-1", *list_writes(1))
    sqlstates = (run_statements(cluster.connect(), first_job) + run_statements(resender, first_job[:3])
                 + run_statements(cluster.connect(), build_transaction("job-2", *list_writes(2))) + run_statements(resender, first_job[3:]))
    expect_equal(set(sqlstates), {None}, "SQLSTATEs of the jobs")
    expect_equal(fetch_rows(resender, "SELECT (SELECT count(*) FROM shipments), shipment_count FROM totals"), [(2, 2)], "row count and counter")


def check_resend_during_first_run(cluster):
    writes = ["INSERT INTO payments VALUES (1, 100)", "UPDATE balances SET amount = amount + 100"]
    first, second = cluster.connect(1), cluster.connect(0)
    second.execute("CREATE TABLE payments (id int, amount int); CREATE TABLE balances AS SELECT 0 AS amount")
    require_refusal(cluster.port + 1, ["SET wharf.idempotency_key = 'payment'", *writes])
    statements = build_transaction("payment", *writes)
    expect_equal(set(run_statements(first, statements[:3])), {None}, "SQLSTATEs before the pause")
    with ThreadPoolExecutor() as executor:
        cluster.signal_node("coordinator-1", signal.SIGSTOP)
        try:
            remainder = executor.submit(run_statements, first, statements[3:])
            wait([remainder], timeout=3)
            expect_equal(set(run_statements(second, statements)), {None}, "SQLSTATEs of the resent transaction")
        finally:
            cluster.signal_node("coordinator-1", signal.SIGCONT)
        print("SQLSTATEs of the first run's remainder:", remainder.result(60))
    expect_equal(fetch_rows(second, "SELECT (SELECT count(*) FROM payments), amount FROM balances"), [(1, 100)], "payment count and balance")


def check_keys():
    with Cluster(workers=1) as cluster:
        check_failed_savepoint(cluster)
        check_keyless_writes_beside_retries(cluster)
        check_resend_around_equal_write(cluster)
        check_resend_during_first_run(cluster)


run_case(check_keys)
