"""On S3, a running coordinator answers from its old state until its next check of the log's tail, up to a second after a rollback.

That check may come before the read, so the rollback is repeated. Control: the read waits for the check.
"""
from pyarrow import fs

from _store_tools import Minio, Nodes, create_directory, fetch_rows_or_error, wait_until
from harness import IS_CONTROL, expect_equal, run_case

QUERY = "SELECT count(*) FROM t"


def check_rollback() -> None:
    with Minio() as minio, create_directory() as directory, Nodes(directory) as nodes:
        bucket = fs.S3FileSystem(access_key="testtest", secret_key="testtesttest", region="us-east-1", endpoint_override=minio.endpoint)

        def list_entries() -> list[str]:
            files = bucket.get_file_info(fs.FileSelector("lake/wharf/log", recursive=True))
            return sorted(file.path for file in files if file.is_file and file.base_name.isdigit())

        nodes.start_node("coordinator", 0, "s3://lake/wharf", *minio.options)
        connection = nodes.connect()
        connection.execute("CREATE TABLE t WITH (auto_compaction = false) AS SELECT 1 AS id")
        kept_paths = list_entries()
        connection.execute("INSERT INTO t VALUES (2)")
        for _ in range(10):
            wait_until(lambda: fetch_rows_or_error(connection, QUERY) == [(2,)], 30, "the coordinator answers")
            lost_paths = [path for path in list_entries() if path not in kept_paths]
            for index, path in enumerate(lost_paths):
                bucket.move(path, f"lake/lost/{index}")
            if IS_CONTROL:
                wait_until(lambda: isinstance(fetch_rows_or_error(connection, QUERY), str), 30, "the coordinator refuses")
            rows = fetch_rows_or_error(connection, QUERY)
            if not isinstance(rows, str):
                expect_equal(rows, [(1,)], "rows after the rollback")
            for index, path in enumerate(lost_paths):
                bucket.move(f"lake/lost/{index}", path)


run_case(check_rollback)
