"""An idle cursor on a plain scan must not keep a worker from draining.

Control: the cursor is closed before the drain.
"""
from _wire import run_statements
from harness import BASE_PORT, IS_CONTROL, Cluster, Violation, run_case


def check_drain() -> None:
    with Cluster("--drain-timeout=10", coordinators=1, workers=1, heap="512m") as cluster:
        connection = cluster.connect()
        run_statements(connection, "CREATE TABLE shipments WITH (target_file_rows = 200000, auto_compaction = false) AS SELECT g AS id, md5(g::text) AS pad FROM generate_series(1, 1000000) g",
                       "BEGIN", "DECLARE scan CURSOR FOR SELECT id, pad, pad, pad || pad FROM shipments", "FETCH 1 FROM scan")
        if IS_CONTROL:
            connection.execute("CLOSE scan")
        result = cluster.run_command("node", "drain", f"127.0.0.1:{BASE_PORT + 1101}", f"--secret-file={cluster.directory}/node.secret", check=False)
        if result.returncode:
            raise Violation(f"the drain ended with code {result.returncode}: {(result.stdout + result.stderr).strip()[-200:]}")


run_case(check_drain)
