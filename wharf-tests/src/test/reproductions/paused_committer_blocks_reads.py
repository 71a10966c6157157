"""On MinIO, a committer that is paused within the PUT of a log entry must not block the other coordinator's fresh reads.

Control: the committer is paused between two commits.
"""
import time

from _paused_committer import connect_beside_paused_committer
from _store_tools import fetch_rows_or_error
from harness import expect_equal, run_case


def check_reads() -> None:
    with connect_beside_paused_committer() as reader:
        # The first reads may precede MinIO's lock.
        for _ in range(50):
            expect_equal(fetch_rows_or_error(reader, "SELECT count(*) FROM t"), [(0,)], "a read beside the paused committer")
            time.sleep(0.2)


run_case(check_reads)
