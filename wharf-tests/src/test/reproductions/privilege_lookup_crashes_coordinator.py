"""After a large GRANT within the limit on definitions, one has_table_privilege call of any user exhausts the coordinator's heap.

Control: the privileges are granted to one group of those users.
"""
from _store_tools import wait_until
from _wire import get_sqlstate, run_statements
from harness import IS_CONTROL, Cluster, Violation, run_case

USER_NAMES = [f"user_{index}" for index in range(400)]
TABLE_COUNT = 500


def check_lookup() -> None:
    with Cluster(coordinators=1, workers=1, heap="256m") as cluster:
        run_statements(cluster.connect(), "CREATE ROLE writers", "CREATE USER visitor",
                       ";".join(f"CREATE USER {name} IN ROLE writers" for name in USER_NAMES),
                       ";".join(f"CREATE TABLE t{index} (id int)" for index in range(TABLE_COUNT)),
                       f"GRANT ALL ON ALL TABLES IN SCHEMA public TO {'writers' if IS_CONTROL else ','.join(USER_NAMES)}")
        state = get_sqlstate(cluster.connect(user="visitor"), "SELECT has_table_privilege('t1', 'select')")
        if state not in (None, "53200"):
            log_path = cluster.directory / "nodes/coordinator-0/log"
            wait_until(lambda: "OutOfMemoryError" in log_path.read_text(), 60, f"SQLSTATE {state} is due to an OutOfMemoryError")
            raise Violation("has_table_privilege ended the coordinator with an OutOfMemoryError")


run_case(check_lookup)
