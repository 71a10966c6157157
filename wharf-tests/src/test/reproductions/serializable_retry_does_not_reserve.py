"""The retry of a SERIALIZABLE transaction that reads before it writes is not protected by a reservation, so it loses again.

Control: the transaction begins with the UPDATE.
"""
from _retries import check_retry_commits
from harness import IS_CONTROL, Cluster, run_case

STATEMENTS = ["SELECT amount FROM balances WHERE customer_id = 42", "UPDATE balances SET amount = amount - 30 WHERE customer_id = 42"]


def check_retry() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster:
        cluster.connect().execute("CREATE TABLE balances AS SELECT 42 AS customer_id, 100 AS amount")
        first_statement, second_statement = reversed(STATEMENTS) if IS_CONTROL else STATEMENTS
        check_retry_commits(cluster, "SERIALIZABLE", first_statement, "UPDATE balances SET amount = amount + 1 WHERE customer_id = 42", second_statement)


run_case(check_retry)
