"""Concurrent queries of a long view, and of the catalog that describes it, wait for memory instead of ending the coordinator."""
from _guards import expect_running_nodes, run_concurrently
from harness import IS_CONTROL, Cluster, expect_equal, run_case

CLIENT_COUNT = 100
BRANCH_COUNT = 100 if IS_CONTROL else 15_000


def check_long_view() -> None:
    with Cluster("--coordinator-heap=512m", coordinators=1, workers=1) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE facts AS SELECT id, id code FROM generate_series(1, 10) id")
        branches = " ".join(f"WHEN {index:5} THEN 'category name number {index:6}'" for index in range(BRANCH_COUNT))
        connection.execute(f"CREATE VIEW report AS SELECT id, code, CASE code {branches} END category FROM facts")
        clients = [cluster.connect() for _ in range(CLIENT_COUNT)]
        for query, expected in (("SELECT count(id) FROM report", 10),
                                ("SELECT count(*) FROM information_schema.columns WHERE table_name = 'report'", 3)):
            outcomes = run_concurrently(clients, lambda client: expect_equal(client.execute(query).fetchone()[0], expected, query))
            expect_running_nodes(cluster, query)
            expect_equal(outcomes, {"ok": CLIENT_COUNT}, f"outcomes of {query}")


run_case(check_long_view)
