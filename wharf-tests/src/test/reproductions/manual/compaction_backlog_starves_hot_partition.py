"""While compaction works through the files of one bulk statement, it merges none of the table's newer small files.

A MERGE adds a file to each of 1,500 partitions. Then 5,000 small INSERTs go to one partition.
Control: the same INSERTs without the MERGE.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import run_timed, start_cloud_store
from harness import IS_CONTROL, Cluster, Violation, expect_equal, run_case

PARTITION_COUNT, INSERT_COUNT, CLIENT_COUNT, MAX_FILE_COUNT = 1500, 5000, 10, 1500


def check_file_count() -> None:
    with start_cloud_store() as store_options, Cluster(*store_options, coordinators=1, workers=1) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE shipments (id bigint, day int, amount int) WITH (partitioning = 'day')")
        run_timed(connection, f"INSERT INTO shipments SELECT g, g % {PARTITION_COUNT}, 1 FROM generate_series(1, {100 * PARTITION_COUNT}) g")
        if not IS_CONTROL:
            run_timed(connection, f"MERGE INTO shipments USING generate_series(1, {PARTITION_COUNT}) g ON id = g WHEN MATCHED THEN UPDATE SET amount = 2")
        time.sleep(6)
        start_version = connection.execute("SELECT max(sequence) FROM system.commits").fetchone()[0]

        def insert_rows(client_index: int) -> None:
            with cluster.connect() as client:
                for index in range(client_index, INSERT_COUNT, CLIENT_COUNT):
                    client.execute("INSERT INTO shipments VALUES (%s, -1, 1)", (-index,))

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            list(executor.map(insert_rows, range(CLIENT_COUNT)))
        time.sleep(5)
        file_count = connection.execute("SELECT count(*) FROM system.files WHERE table_name = 'shipments' AND row_count = 1 "
                                        "AND added_sequence > %s", (start_version,)).fetchone()[0]
        connection.execute("SET wharf.result_cache = off")
        latencies = []
        for _ in range(30):
            start_seconds = time.monotonic()
            expect_equal(connection.execute("SELECT count(DISTINCT id) FROM shipments WHERE day = -1").fetchone()[0], INSERT_COUNT, "rows")
            latencies.append(time.monotonic() - start_seconds)
        summary = f"5 s after the last INSERT, {file_count} of their files are unmerged; a scan of them takes {sorted(latencies)[15] * 1000:.1f} ms"
        print(summary)
        if file_count > MAX_FILE_COUNT:
            raise Violation(summary)


run_case(check_file_count)
