"""Transactions that only need a retry fail with codes that mean a duplicate key, lost data or a store failure."""
import psycopg
from _common import run_all
from harness import IS_CONTROL, Cluster, Violation, run_case


def check_state(cluster: Cluster, own_sql: str, other_statements: list[str], last_sql: str, accepted_state: str,
                coordinator: int = 1) -> None:
    with cluster.connect(coordinator) as own, cluster.connect(1 - coordinator) as other:
        other.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, v int, note text) WITH (auto_compaction = false)")
        other.execute("INSERT INTO t VALUES (1, 1), (2, 2); INSERT INTO t VALUES (3, 3)")
        own.execute(f"BEGIN; {own_sql}")
        for sql in [] if IS_CONTROL else other_statements:
            other.execute(sql)
        try:
            own.execute(last_sql)
        except psycopg.Error as error:
            if error.sqlstate != accepted_state:
                raise Violation(f"expected success or {accepted_state}, got {error.sqlstate}: {error}") from None


def check_reload(cluster: Cluster) -> None:
    check_state(cluster, "TRUNCATE t; INSERT INTO t VALUES (1, 5)", ["UPDATE t SET v = 9 WHERE id = 1"], "COMMIT", "40001")


def check_collected_file(cluster: Cluster) -> None:
    check_state(cluster, "UPDATE t SET v = 4 WHERE id = 1", ["VACUUM t RETAIN '0 seconds'"], "UPDATE t SET v = 5 RETURNING *", "72000")


def check_collected_map(cluster: Cluster) -> None:
    # The committer has the map in its cache, so only the other coordinator misses it.
    for coordinator in range(2):
        check_state(cluster, "DELETE FROM t WHERE id = 1", ["OPTIMIZE t", "VACUUM t RETAIN '0 seconds'"], "SELECT * FROM t", "72000", coordinator)


def run_cases() -> None:
    with Cluster() as cluster:
        run_all(cluster, check_reload, check_collected_file, check_collected_map)


run_case(run_cases)
