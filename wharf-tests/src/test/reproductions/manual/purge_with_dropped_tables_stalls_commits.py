"""After many tables were dropped, the completion of a purge stops all commits. `--tables=N` changes their count.

Control: the tables are dropped after the purge's rewrite, so the purge does not list them.
"""
import sys
import threading
import time

import psycopg

from _limits import create_and_drop_tables, run_timed
from harness import IS_CONTROL, Cluster, Violation, run_case

TABLE_COUNT = next((int(argument.split("=")[1]) for argument in sys.argv if argument.startswith("--tables=")), 40_000)
MAX_STALL_SECONDS = 15


def check_purge() -> None:
    with Cluster(workers=1) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE other (id int); CREATE TABLE shipments (id int, customer int) WITH (erase_key = 'customer')")
        connection.execute("INSERT INTO shipments VALUES (1, 1), (2, 2)")
        if not IS_CONTROL:
            create_and_drop_tables(cluster, TABLE_COUNT)
        connection.execute("ERASE FROM shipments WHERE customer = 1")
        connection.execute("OPTIMIZE shipments PURGE")
        if IS_CONTROL:
            create_and_drop_tables(cluster, TABLE_COUNT)
        commit_times, outcomes = [time.monotonic()], []

        def insert_in_loop() -> None:
            with cluster.connect() as writer:
                while not writer.closed:
                    try:
                        writer.execute("INSERT INTO other VALUES (1)")
                        commit_times.append(time.monotonic())
                    except psycopg.Error:
                        pass
                    time.sleep(0.1)

        threading.Thread(target=insert_in_loop, daemon=True).start()
        vacuum = threading.Thread(target=lambda: outcomes.append(run_timed(connection, "VACUUM shipments")), daemon=True)
        vacuum.start()
        while vacuum.is_alive():
            vacuum.join(0.2)
            if time.monotonic() - commit_times[-1] > MAX_STALL_SECONDS:
                raise Violation(f"with {TABLE_COUNT} dropped tables, no INSERT into another table committed for {MAX_STALL_SECONDS} s of a VACUUM")
        print(f"longest gap between INSERTs: {max((b - a for a, b in zip(commit_times, commit_times[1:])), default=0):.1f} s")
        if isinstance(outcomes[0], psycopg.Error):
            raise Violation(f"VACUUM failed with {outcomes[0].sqlstate}: {outcomes[0]}")
        state = connection.execute("SELECT state FROM system.erasures").fetchone()[0]
        if state not in ("residual", "purged"):
            raise Violation(f"the batch is {state}, expected residual or purged")


run_case(check_purge)
