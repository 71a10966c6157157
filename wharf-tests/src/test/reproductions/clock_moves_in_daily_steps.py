"""Steps of a day pass for an idle warehouse, so AS OF selects a wrong version if a wrong clock makes several of them.

The clock goes ahead in three steps, and is set right. The commit after that keeps the wrong time.
"""
from _clock import restart_coordinator
from _clock_steps import BASE_DAYS, create_table, insert_under_errors, is_right_or_refused
from _store_tools import Nodes, create_directory
from harness import expect_equal, run_case


def check_history() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        with restart_coordinator(nodes, BASE_DAYS) as connection:
            create_table(connection, "t")
        insert_under_errors(nodes, [1, 2, 3])
        with restart_coordinator(nodes, BASE_DAYS) as connection:
            instant = create_table(connection, "other")
        with restart_coordinator(nodes, BASE_DAYS + 4) as connection:
            expect_equal(is_right_or_refused(connection, instant, 4), True, "whether the version is right or refused")


run_case(check_history)
