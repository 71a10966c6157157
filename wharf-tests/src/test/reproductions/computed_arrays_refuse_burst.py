"""Concurrent lookups of 20,000 comma-separated keys fail with 53200 instead of queueing. Release 05041ce6 answers all of them.

Promise: a burst, and fewer than 80 clients, are not refused. journal/bugs/computed-array-memory.md names this as a cost.

60 clients of one user each run id = ANY(string_to_array($1, ',')::bigint[]) once, with 150 KB of keys, on a 1 GiB coordinator.
Expected: 60 results. Actual: a quarter to a third get 53200. So do some with an array parameter that is used twice,
or that is sent untyped, as '{1,2,...}' for $1::bigint[].

Cause (07778730): ChargingEvaluator takes 300 bytes for each element from ClientMemory, which never waits, and the statement keeps them
until its first rows. The control passes the same keys as a typed array parameter, which waits for PlanMemory.
"""
import random
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import IS_CONTROL, Cluster, expect_equal, run_case

CLIENT_COUNT = 60


def check_burst() -> None:
    with Cluster(coordinators=1) as cluster:
        connections = [cluster.connect() for _ in range(CLIENT_COUNT)]
        connections[0].execute("CREATE TABLE facts AS SELECT g id FROM generate_series(1, 2000000) g")
        barrier = threading.Barrier(CLIENT_COUNT)

        def run_query(connection: psycopg.Connection) -> str:
            keys = random.sample(range(1, 2000000), 20000)
            array, parameter = ("%s", keys) if IS_CONTROL else ("string_to_array(%s, ',')", ",".join(map(str, keys)))
            barrier.wait()
            try:
                connection.execute(f"SELECT count(*) FROM facts WHERE id = ANY({array}::bigint[])", [parameter])
                return "ok"
            except psycopg.Error as error:
                return str(error.sqlstate)

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            expect_equal(dict(Counter(executor.map(run_query, connections))), {"ok": CLIENT_COUNT}, "outcomes")


run_case(check_burst)
