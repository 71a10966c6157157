"""The idle cursors of one session are refused before they exhaust a node's heap."""
from _guards import expect_running_nodes, try_execute
from harness import IS_CONTROL, Cluster, run_case


def check_idle_cursors() -> None:
    with Cluster(coordinators=1, workers=2) as cluster:
        administrator = cluster.connect()
        administrator.execute("CREATE TABLE t AS SELECT id, md5(id::text) AS note FROM generate_series(1, 150000) id")
        administrator.execute("CREATE USER reader; GRANT SELECT ON t TO reader; ALTER USER reader SET wharf.max_running_statements = 1;"
                              "ALTER USER reader SET wharf.max_memory = '64MB'")
        reader = cluster.connect(user="reader", options="-c statement_timeout=30s")
        reader.execute("BEGIN")
        for index in range(1000):
            outcome = try_execute(reader, f"DECLARE c{index} CURSOR FOR SELECT * FROM t; FETCH 10 FROM c{index}" + ("; CLOSE ALL" if IS_CONTROL else ""))
            if outcome != "ok":
                print(f"cursor {index}: {outcome}")
                break
        expect_running_nodes(cluster, "idle cursors")


run_case(check_idle_cursors)
