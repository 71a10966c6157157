"""On MinIO, a committer that is paused within the PUT of a log entry blocks the other coordinator's commits.

Control: the committer is paused between two commits.
"""
import threading
import time

from _paused_committer import connect_beside_paused_committer
from _store_tools import try_execute
from harness import expect_equal, run_case

TIMEOUT_SECONDS = 10


def check_commit() -> None:
    with connect_beside_paused_committer() as writer:
        time.sleep(2)  # MinIO takes its lock after it has read the headers.
        writer.execute("SET statement_timeout = 0")
        commit = threading.Thread(target=try_execute, args=(writer, "CREATE SCHEMA other"), daemon=True)
        commit.start()
        commit.join(TIMEOUT_SECONDS)
        expect_equal(commit.is_alive(), False, f"the commit still waits after {TIMEOUT_SECONDS} s")


run_case(check_commit)
