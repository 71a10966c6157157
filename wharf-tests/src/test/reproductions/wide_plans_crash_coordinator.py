"""Short statements whose plans have many columns, or large folded constants, end the coordinator together.

Control: one session.
"""
from _guards import expect_running_nodes, run_concurrently
from harness import IS_CONTROL, Cluster, expect_equal, run_case

UNION = " UNION ALL ".join(["TABLE wide"] * 45)
JOINS = " ".join(f"JOIN wide w{index} USING (c0)" for index in range(30))
CONSTANTS = ", ".join(f"repeat('{index}', 500000)" for index in range(50))
SUMS = ", ".join(f"sum(c{index})" for index in range(250))
KEYS = ", ".join(f"c{index}" for index in range(12))
# Each query, and the SQLSTATEs with which it may be refused.
QUERIES = [(f"SELECT count(*) FROM ({UNION}) u", set()), (f"SELECT count(*) FROM wide {JOINS}", set()),
           (f"SELECT {SUMS} FROM wide GROUP BY CUBE ({KEYS}) LIMIT 1", {"53200"}),
           (f"SELECT count(*) FROM wide WHERE c0::text IN ({CONSTANTS})", {"53200"})]


def check_plans() -> None:
    with Cluster("--coordinator-heap=256m", coordinators=1, workers=1) as cluster:
        connections = [cluster.connect() for _ in range(1 if IS_CONTROL else 24)]
        connections[0].execute("CREATE TABLE wide AS SELECT " + ", ".join(f"1 AS c{index}" for index in range(1600)))
        for query, refusals in QUERIES:
            outcomes = run_concurrently(connections, lambda connection: connection.execute(query))
            expect_running_nodes(cluster, query[:60])
            expect_equal(set(outcomes) - refusals - {"ok"}, set(), f"other outcomes of {query[:60]}")


run_case(check_plans)
