"""Among 50 clients that run SERIALIZABLE `SELECT; UPDATE` on 3 rows, retries keep losing, and some clients never commit.

Control: the same transaction without the SELECT.
"""
import random
import threading
import time

import psycopg

from _limits import start_cloud_store
from harness import IS_CONTROL, Cluster, Violation, expect_equal, run_case

CLIENT_COUNT, ROW_COUNT, SECONDS, MAX_ATTEMPT_COUNT = 50, 3, 30, 5


def try_transaction(connection: psycopg.Connection, key: int) -> bool:
    try:
        with connection.transaction():
            connection.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
            if not IS_CONTROL:
                connection.execute("SELECT amount FROM balances WHERE customer_id = %s", (key,)).fetchone()
            connection.execute("UPDATE balances SET amount = amount + 1 WHERE customer_id = %s", (key,))
        return True
    except psycopg.errors.SerializationFailure:
        return False


def check_retries() -> None:
    with start_cloud_store() as store_options, Cluster(*store_options, coordinators=1, workers=1, heap="768m") as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE balances (customer_id bigint PRIMARY KEY, amount bigint)")
        connection.execute(f"INSERT INTO balances SELECT g, 0 FROM generate_series(1, {ROW_COUNT}) g")
        deadline = time.monotonic() + SECONDS
        commit_counts, attempt_counts = [0] * CLIENT_COUNT, []

        def run_client(index: int) -> None:
            with cluster.connect() as client:
                while time.monotonic() < deadline:
                    key, attempt_count, is_committed = random.randint(1, ROW_COUNT), 0, False
                    while not is_committed and time.monotonic() < deadline:
                        attempt_count += 1
                        is_committed = try_transaction(client, key)
                    commit_counts[index] += is_committed
                    attempt_counts.append(attempt_count)

        threads = [threading.Thread(target=run_client, args=(index,)) for index in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        summary = (f"{sum(commit_counts)} commits in {sum(attempt_counts)} attempts, at most {max(attempt_counts)} attempts for one "
                   f"transaction, {commit_counts.count(0)} of {CLIENT_COUNT} clients without a commit")
        print(summary)
        expect_equal(connection.execute("SELECT sum(amount) FROM balances").fetchone()[0], sum(commit_counts), "sum of the amounts")
        if max(attempt_counts) > MAX_ATTEMPT_COUNT:
            raise Violation(f"expected 2 attempts for each transaction, got {summary}")


run_case(check_retries)
