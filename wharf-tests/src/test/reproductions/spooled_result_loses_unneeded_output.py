"""A large result is complete if a worker is lost in the last stage, with output of the first stage that nothing needs."""
import signal
import threading
import time

import psycopg

from harness import IS_CONTROL, Cluster, expect_equal, run_case

WORKER_COUNT, ROW_COUNT = 3, 2_400_000
SLOW_FILTER = "md5(" * 40 + "pad" + ")" * 40 + " < '2'"
QUERY = f"SELECT id, pad FROM shipments WHERE {SLOW_FILTER} AND amount IN (SELECT max(amount) FROM shipments GROUP BY customer_id)"


def kill_in_last_stage(cluster: Cluster, worker: str, finished: threading.Event) -> None:
    monitor = cluster.connect()
    while not finished.wait(0.02):
        stages = monitor.execute("SELECT stage_id, task_count FROM system.stages s JOIN system.queries q USING (query_id) "
                                 "WHERE q.state = 'running' AND q.query LIKE 'SELECT id, pad%' ORDER BY 1").fetchall()
        if len(stages) >= 3 and stages[-1][1] > 0:
            cluster.signal_node(worker, signal.SIGKILL)
            print(f"killed {worker} during stage {stages[-1][0]}")
            return


def check_result() -> None:
    with Cluster(coordinators=1, workers=WORKER_COUNT, heap="700m") as cluster:
        connection = cluster.connect()
        connection.execute("SET wharf.result_cache = off")
        connection.execute("CREATE TABLE shipments WITH (target_file_rows = 100000) AS SELECT g AS id, g * 7919 % 800011 AS customer_id, "
                           f"g * 31 % 1000 AS amount, md5(g::text) AS pad FROM generate_series(1::bigint, {ROW_COUNT}) g")
        expected = connection.execute(f"SELECT count(*), sum(id) FROM ({QUERY}) q").fetchone()
        for index in range(WORKER_COUNT):
            finished = threading.Event()
            killer = threading.Thread(target=kill_in_last_stage, args=(cluster, f"worker-{index}", finished))
            if not IS_CONTROL:
                killer.start()
            try:
                rows = connection.execute(QUERY).fetchall()
                actual = (len(rows), sum(row[0] for row in rows))
            except psycopg.Error as error:
                actual = f"{error.sqlstate}: {error}"
            finished.set()
            expect_equal(actual, expected, f"row count and sum(id) after the loss of worker-{index}")
            cluster.start_stopped_nodes()
            time.sleep(3)


run_case(check_result)
