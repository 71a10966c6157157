"""A clock is behind, and returns in four steps of a day. An expired time then selects the oldest retained version."""
from _clock import restart_coordinator
from _clock_steps import BASE_DAYS, create_table, insert_under_errors, is_right_or_refused
from _store_tools import Nodes, create_directory
from harness import expect_equal, run_case


def check_history() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        with restart_coordinator(nodes, BASE_DAYS) as connection:
            instant = create_table(connection, "t")
        insert_under_errors(nodes, [-4, -3, -2, -1], "VACUUM RETAIN '0 seconds'")
        with restart_coordinator(nodes, BASE_DAYS) as connection:
            connection.execute("INSERT INTO t VALUES (3)")
            expect_equal(is_right_or_refused(connection, instant, 1), True, "whether the version is right or refused")


run_case(check_history)
