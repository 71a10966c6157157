"""One user's idle cursors leave admission slots for the other users."""
from _guards import expect_running_nodes, try_execute
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_idle_cursors() -> None:
    with Cluster(coordinators=1, workers=2) as cluster:
        administrator = cluster.connect()
        administrator.execute("CREATE TABLE t AS SELECT id, md5(id::text) AS note FROM generate_series(1, 1500000) id")
        administrator.execute("CREATE USER reader; CREATE USER other; GRANT SELECT ON t TO reader; GRANT ALL ON t TO other")
        readers = [cluster.connect(user="reader", options="-c statement_timeout=2s") for _ in range(8)]
        for reader in readers:
            reader.execute("BEGIN")
        for index in range(20):
            for reader in readers:
                try_execute(reader, f"DECLARE c{index} CURSOR FOR SELECT * FROM t; FETCH 10 FROM c{index}" + ("; CLOSE ALL" if IS_CONTROL else ""))
        other = cluster.connect(user="other", options="-c statement_timeout=10s")
        outcomes = [try_execute(other, statement) for statement in ("SELECT 1", "INSERT INTO t VALUES (0, '')")]
        expect_running_nodes(cluster, "idle cursors")
        expect_equal(outcomes, ["ok", "ok"], "another user's SELECT 1 and INSERT")


run_case(check_idle_cursors)
