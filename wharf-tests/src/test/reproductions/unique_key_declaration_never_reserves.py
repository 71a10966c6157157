"""The declaration of a unique key reserves nothing, so each of its retries fails with 40001 beside an INSERT of a new key.

Control: an UPDATE of the whole table replaces the declaration.
"""
from _retries import check_retry_commits
from harness import IS_CONTROL, Cluster, run_case

STATEMENT = "UPDATE shipments SET id = id + 1" if IS_CONTROL else "ALTER TABLE shipments ADD PRIMARY KEY (id)"


def check_retry() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster:
        cluster.connect().execute("CREATE TABLE shipments AS SELECT generate_series(1, 100) AS id")
        check_retry_commits(cluster, "READ COMMITTED", STATEMENT, "INSERT INTO shipments SELECT max(id) + 10 FROM shipments")


run_case(check_retry)
