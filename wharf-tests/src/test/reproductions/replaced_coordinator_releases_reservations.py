"""A coordinator that was replaced, but still runs, releases the reservations of the cluster, because it hears no renewals.

Control: the replaced coordinator is killed instead of resumed.
"""
import signal
from contextlib import suppress

from _common import get_version
from _store_tools import Nodes, create_directory, fetch_rows, wait_until
from _wire import get_sqlstate, run_statements
from harness import BASE_PORT, IS_CONTROL, expect_equal, run_case


def check_reservation() -> None:
    with create_directory() as directory, Nodes(directory, coordinator_count=2) as nodes:
        for index in range(2):
            nodes.start_node("coordinator", index, directory / "store")
        merger, updater = nodes.connect(0), nodes.connect(0)
        merger.execute("CREATE TABLE shipments AS SELECT i AS id, 0 AS charge FROM generate_series(1, 50000) i")
        nodes.connect(1).execute("CREATE TABLE corrections AS SELECT i AS id, 7 AS charge FROM generate_series(1, 20000) i")
        nodes.processes["coordinator-1"].send_signal(signal.SIGSTOP)
        nodes.start_node("coordinator", 2, directory / "store", f"--coordinators=127.0.0.1:{BASE_PORT + 1100},127.0.0.1:{BASE_PORT + 1102}")
        nodes.connect(2).execute("CREATE TABLE admitted (id int)")
        nodes.processes["coordinator-1"].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        release_query = f"SELECT 1 FROM system.commits WHERE command = 'RELEASE' AND sequence > {get_version(merger)}"
        run_statements(merger, "BEGIN", "SET LOCAL wharf.reservation_idle_timeout = '5min'",
                       "MERGE INTO shipments s USING corrections c ON s.id = c.id WHEN MATCHED THEN UPDATE SET charge = s.charge + c.charge")
        with suppress(TimeoutError):
            wait_until(lambda: fetch_rows(updater, release_query), 60, "the reservation is released")
        updater.execute("SET lock_timeout = '1s'")
        states = [get_sqlstate(updater, "UPDATE shipments SET charge = 1 WHERE id = 5"), get_sqlstate(merger, "COMMIT")]
        expect_equal(states, ["55P03", None], "SQLSTATEs of an UPDATE and of the reserving MERGE's COMMIT")


run_case(check_reservation)
