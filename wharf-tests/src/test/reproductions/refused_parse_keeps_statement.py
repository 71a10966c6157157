"""A Parse that is refused for its size removes the unnamed statement, so that no later Bind runs the earlier one."""
from harness import Cluster, expect_equal, run_case


def check_unnamed_statement() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        connection.execute("CREATE TABLE t (id integer)")
        protocol = connection.pgconn
        protocol.prepare(b"", b"INSERT INTO t VALUES (1)")
        refusal = protocol.prepare(b"", b"SELECT 1" + b" " * (8 << 20))
        execution = protocol.exec_prepared(b"", [])
        sqlstates = [result.error_field(ord("C")) for result in (refusal, execution)]
        expect_equal(sqlstates, [b"53200", b"26000"], "SQLSTATEs of the Parse and the Bind")


run_case(check_unnamed_statement)
