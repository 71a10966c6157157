"""Shared code of the manual scripts: a simulated object store, timing, and dropped tables."""
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg

from _store_tools import create_directory, is_listening, wait_until
from harness import BASE_PORT, WHARF, Cluster

STORE_PORT = BASE_PORT + 9
TABLES_PER_COMMIT = 50


@contextmanager
def start_cloud_store() -> Iterator[list[str]]:
    """Runs a simulated object store with cloud latency, and yields the cluster options that select it."""
    with create_directory() as directory, subprocess.Popen(
            [WHARF, "store-server", f"--directory={directory}", f"--port={STORE_PORT}", "--latency-ms=20", "--write-latency-ms=50"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: is_listening(STORE_PORT), 60, "the store server listens")
            yield ["--store=s3://lake/wharf", f"--s3-endpoint=http://127.0.0.1:{STORE_PORT}", "--s3-region=simulated", "--s3-path-style"]
        finally:
            process.kill()


def run_timed(connection: psycopg.Connection, statement: str, parameters: object = None) -> object:
    """Prints the duration and the outcome of a statement. Returns its rows, its row count or its error."""
    start = time.monotonic()
    try:
        cursor = connection.execute(statement, parameters)
        outcome = cursor.fetchall() if cursor.description else cursor.rowcount
        text = str(outcome)
    except psycopg.Error as error:
        outcome, text = error, f"ERROR {error.sqlstate} {error}"
    print(f"{time.strftime('%T')} {time.monotonic() - start:7.2f} s  {' '.join(statement.split())[:110]} -> {text[:400]}", flush=True)
    return outcome


def create_and_drop_tables(cluster: Cluster, table_count: int) -> None:
    """Uses one commit for 50 tables, only to save time: a commit for each table has the same effect."""
    def run_session(session_index: int) -> None:
        names = [f"staging_{session_index}_{index}" for index in range(TABLES_PER_COMMIT)]
        with cluster.connect() as connection:
            for _ in range(table_count // TABLES_PER_COMMIT // 2):
                connection.execute(";".join(f"CREATE TEMPORARY TABLE {name} (id int)" for name in names))
                connection.execute(f"DROP TABLE {', '.join(names)}")

    with ThreadPoolExecutor(2) as executor:
        list(executor.map(run_session, range(2)))
