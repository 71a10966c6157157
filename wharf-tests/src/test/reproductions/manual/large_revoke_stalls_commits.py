"""A REVOKE on thousands of columns from many roles delays every other commit by seconds.

Control: it names one role.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, expect_equal, run_case

MAX_COMMIT_SECONDS = 0.5


def join_items(count: int, template: str, separator: str = ", ") -> str:
    return separator.join(template.format(index) for index in range(count))


def check_commits() -> None:
    with Cluster(workers=1) as cluster, cluster.connect() as owner, cluster.connect() as writer, ThreadPoolExecutor() as executor:
        owner.execute(join_items(100, "CREATE ROLE regional_analyst_{}", ";"))
        owner.execute(join_items(150, f"CREATE TABLE r{{}} ({join_items(50, 'c{} text')})", ";"))
        writer.execute("CREATE TABLE t (id int); INSERT INTO t VALUES (1)")
        revocation = executor.submit(owner.execute, f"REVOKE SELECT ({join_items(50, 'c{}')}) ON {join_items(150, 'r{}')}"
                                                    f" FROM {join_items(1 if IS_CONTROL else 100, 'regional_analyst_{}')}")
        slow_seconds = []
        while not revocation.done():
            start_time = time.monotonic()
            writer.execute("INSERT INTO t VALUES (1)")
            if (seconds := time.monotonic() - start_time) > MAX_COMMIT_SECONDS:
                slow_seconds.append(round(seconds, 1))
        revocation.result()
        expect_equal(slow_seconds, [], "seconds of the delayed INSERTs")


run_case(check_commits)
