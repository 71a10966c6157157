"""The joins of 50 users on a table with 400 columns exhaust no worker's heap."""
import time
from collections import Counter

import psycopg
from _guards import expect_running_nodes, list_exited_nodes, run_concurrently, try_execute
from harness import IS_CONTROL, Cluster, run_case

COLUMN_COUNT = 400


def check_wide_joins() -> None:
    outcomes: Counter[str] = Counter()
    columns = ", ".join(f"(id::bigint * {index + 1})::text AS c{index}" for index in range(COLUMN_COUNT))
    query = "SELECT " + ", ".join(f"max(a.c{index} || b.c{index})" for index in range(COLUMN_COUNT)) + " FROM wide a JOIN wide b ON a.id = b.id + 1"
    with Cluster(coordinators=1, workers=2) as cluster:
        administrator = cluster.connect()
        administrator.execute(f"CREATE TABLE wide WITH (target_file_rows = 10000) AS SELECT id, {columns} FROM generate_series(1, 60000) id")
        administrator.execute("GRANT SELECT ON wide TO PUBLIC;" + "".join(f"CREATE USER u{index};" for index in range(50)))
        deadline = time.monotonic() + 40

        def run_queries(connection: psycopg.Connection) -> None:
            while time.monotonic() < deadline and not list_exited_nodes(cluster):
                outcomes[try_execute(connection, query)] += 1
                time.sleep(0.5)

        options = "-c statement_timeout=20s -c wharf.result_cache=off -c temp_file_limit=50MB"
        run_concurrently([cluster.connect(user=f"u{index}", options=options) for index in range(1 if IS_CONTROL else 50)], run_queries)
        print(dict(outcomes))
        expect_running_nodes(cluster, "concurrent joins")


run_case(check_wide_joins)
