"""The temporary views of a user without any grant take the whole limit on definitions, so all other users' DDL fails.

Control: the user stops at the first refusal, which leaves the half of the limit that is meant for small definitions.
"""
from _wire import get_sqlstate
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_definitions() -> None:
    with Cluster(coordinators=1, workers=1, heap="256m") as cluster:
        administrator = cluster.connect()
        administrator.execute("CREATE USER analyst")
        analyst = cluster.connect(user="analyst")
        view_count = 0
        for text_length in (500_000,) if IS_CONTROL else (500_000, 60_000, 1000, 1):
            while not get_sqlstate(analyst, f"CREATE TEMP VIEW v{view_count} AS SELECT '{'x' * text_length}'"):
                view_count += 1
        expect_equal(get_sqlstate(administrator, "CREATE TABLE shipments (shipment_id bigint, customer_id bigint, status text)"),
                     None, "SQLSTATE of a superuser's CREATE TABLE")


run_case(check_definitions)
