"""Four long queries of one user make every other user's scan of over 1,024 files fail with 53000.

Control: three long queries.
"""
import threading
import time

import psycopg

from _limits import run_timed
from _store_tools import create_directory
from _tiny_files import COLUMNS, write_tiny_files
from harness import IS_CONTROL, Cluster, Violation, expect_equal, run_case

FILE_COUNT = 33_000
LONG_QUERY = "SELECT max(md5(s.id::text || g)) FROM shipments s, generate_series(1, 100000) g"


def run_long_query(connection: psycopg.Connection) -> None:
    try:
        connection.execute(LONG_QUERY)
    except psycopg.Error:
        pass


def check_fairness() -> None:
    with create_directory() as lake_directory:
        write_tiny_files(lake_directory, FILE_COUNT)
        with Cluster("--coordinator-heap=256m", coordinators=1, workers=1, heap="1g") as cluster:
            connection = cluster.connect()
            connection.execute(f"CREATE TABLE shipments ({COLUMNS}) WITH (partitioning = 'day', auto_compaction = false)")
            connection.execute(f"ALTER TABLE shipments ADD FILES '{lake_directory}/'")
            connection.execute("CREATE USER analyst; CREATE USER dashboard; CREATE USER privacy")
            connection.execute("GRANT ALL ON shipments TO analyst, dashboard, privacy")
            connection.execute("SELECT sum(id), sum(customer), sum(amount) FROM shipments")
            analysts = [cluster.connect(user="analyst") for _ in range(3 if IS_CONTROL else 4)]
            for analyst in analysts:
                threading.Thread(target=run_long_query, args=(analyst,), daemon=True).start()
            time.sleep(10)
            read = run_timed(cluster.connect(user="dashboard"), "SELECT count(DISTINCT id) FROM shipments WHERE day IN (3, 4)")
            deletion = run_timed(cluster.connect(user="privacy"), "DELETE FROM shipments WHERE customer = 10000")
            running_count = connection.execute("SELECT count(*) FROM system.queries WHERE user_name = 'analyst' AND state = 'running'").fetchone()[0]
            if running_count != len(analysts):
                raise RuntimeError(f"only {running_count} of {len(analysts)} long queries are running")
            for outcome in (read, deletion):
                if isinstance(outcome, psycopg.Error):
                    raise Violation(f"beside {running_count} queries of another user, a short statement failed with {outcome.sqlstate}: {outcome}")
            expect_equal(read, [(8000,)], "rows of two days")


run_case(check_fairness)
