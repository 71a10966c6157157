"""The COMMIT of a transaction validates against more later commits than the coordinator's heap holds."""
import psycopg
from _guards import expect_running_nodes, run_concurrently, try_execute
from harness import IS_CONTROL, Cluster, run_case


def replace_temporary_tables(connection: psycopg.Connection) -> None:
    for _ in range(1250):
        connection.execute("DROP TABLE IF EXISTS scratch; CREATE TEMP TABLE scratch (LIKE wide)")


def check_old_transaction() -> None:
    columns = ", ".join(f"measurement_of_the_shipment_number_{index} numeric(12, 2)" for index in range(1600))
    with Cluster(coordinators=1, workers=1) as cluster:
        cluster.connect().execute(f"CREATE TABLE wide ({columns}); CREATE TABLE t (id int); CREATE USER analyst; GRANT ALL ON wide, t TO analyst")
        idle = cluster.connect(user="analyst")
        idle.execute("BEGIN")
        idle.execute("INSERT INTO t VALUES (1)")
        if IS_CONTROL:
            idle.execute("COMMIT")
        outcomes = run_concurrently([cluster.connect(user="analyst") for _ in range(4)], replace_temporary_tables)
        if outcomes != {"ok": 4}:
            raise RuntimeError(f"the other sessions failed: {outcomes}")
        print("COMMIT:", try_execute(idle, "COMMIT"))
        expect_running_nodes(cluster, "COMMIT of a transaction with one row")


run_case(check_old_transaction)
