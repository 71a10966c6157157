"""A window frame with an offset or an exclusion fails with 53200 if one peer group exceeds the memory.

Control: the frames end with the peer group, and exclude nothing.
"""
from _guards import try_execute
from harness import IS_CONTROL, Cluster, expect_equal, run_case

FRAMES = ["RANGE UNBOUNDED PRECEDING"] * 2 if IS_CONTROL else ["RANGE 1 PRECEDING", "RANGE UNBOUNDED PRECEDING EXCLUDE GROUP"]


def check_frames() -> None:
    with Cluster(coordinators=1, workers=1, heap="256m") as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE sales AS SELECT id, id % 2 AS day FROM generate_series(1, 3000000) id")
        outcomes = [try_execute(connection, f"SELECT max(total) FROM (SELECT sum(id) OVER (ORDER BY day {frame}) AS total FROM sales) s")
                    for frame in FRAMES]
        expect_equal(outcomes, ["ok", "ok"], "outcomes of the frames")


run_case(check_frames)
