"""After a store is moved by copying, a worker that still has the old `--store` joins the cluster and loses acknowledged rows."""
import shutil

from _store_tools import Nodes, create_directory, fetch_rows_or_error, run_wharf, try_execute
from harness import IS_CONTROL, expect_equal, run_case

QUERY = "SELECT count(*), sum(charge) FROM shipments"


def check_moved_store() -> None:
    with create_directory() as directory, Nodes(directory) as nodes:
        old_store, new_store = directory / "old-disk", directory / "new-disk"
        nodes.start_node("coordinator", 0, old_store)
        nodes.start_node("worker", 0, old_store)
        with nodes.connect(worker_count=1) as connection:
            connection.execute("CREATE TABLE shipments WITH (auto_compaction = false) AS SELECT i AS id, 1 AS charge FROM generate_series(1, 200000) i")
        nodes.kill_all()
        shutil.copytree(old_store, new_store)
        nodes.start_node("coordinator", 0, new_store)
        nodes.start_node("worker", 0, new_store if IS_CONTROL else old_store)
        try:
            connection = nodes.connect(worker_count=1, timeout_seconds=40)
        except TimeoutError:
            print("the worker was refused")
            return
        with connection:
            is_acknowledged = try_execute(connection, "UPDATE shipments SET charge = 2 WHERE id % 2 = 0")
            print("before the old directory is deleted:", fetch_rows_or_error(connection, QUERY))
        nodes.kill_all()
        shutil.rmtree(old_store)
        run_wharf("verify", "--store", new_store)
        nodes.start_node("coordinator", 0, new_store)
        nodes.start_node("worker", 0, new_store)
        with nodes.connect(worker_count=1) as connection:
            expect_equal(fetch_rows_or_error(connection, QUERY), [(200000, 300000 if is_acknowledged else 200000)], "the table in the new store")


run_case(check_moved_store)
