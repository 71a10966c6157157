"""Portals return an erased row beside a rebuild of their table, or after an ERASE on the source of RETURNING.

Control: no table is rebuilt, and the ERASE is on the written table.
"""
from _wire import SYNC, WireClient, encode_bind, encode_execute, encode_parse, encode_query
from harness import IS_CONTROL, Cluster, expect_equal, run_case

REBUILD = "SELECT 1" if IS_CONTROL else "CREATE TABLE t2 (LIKE t INCLUDING ALL); INSERT INTO t2 SELECT * FROM t; DROP TABLE t; ALTER TABLE t2 RENAME TO t"
SELECT = "SELECT * FROM t ORDER BY id"
ERASE = "ERASE FROM t WHERE id = 4"
# The portal's text, the statements of another session, and then those of the portal's transaction.
CASES = {
    "own ERASE after own rebuild": (SELECT, [], [REBUILD, ERASE]),
    "own ERASE after a committed rebuild": (SELECT, [REBUILD], [ERASE]),
    "new key, ERASE, rebuild": (SELECT, ["UPDATE t SET id = 50 WHERE id = 4", "ERASE FROM t WHERE id = 50", REBUILD], []),
    "own ERASE on the source of RETURNING": ("DELETE FROM t RETURNING *" if IS_CONTROL else "DELETE FROM queue USING t WHERE t.id = queue.id RETURNING t.*", [], [ERASE]),
}


def check_fetches() -> None:
    failed_cases = []
    with Cluster(coordinators=1, workers=1, heap="500m") as cluster:
        for index, (name, (text, other_statements, own_statements)) in enumerate(CASES.items()):
            connection, client = cluster.connect(), WireClient(cluster.port)
            connection.execute(f"CREATE SCHEMA s{index}; SET search_path = s{index}")
            connection.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT g::bigint id, 'name' || g recipient FROM generate_series(1, 6) g")
            connection.execute("CREATE TABLE queue AS SELECT id FROM t")
            client.exchange_messages(encode_query(f"SET search_path = s{index}; BEGIN"))
            client.exchange_messages(encode_parse(text) + encode_bind(portal="p") + encode_execute("p", 1) + SYNC)
            for statement in other_statements:
                connection.execute(statement)
            for statement in own_statements:
                assert client.exchange_messages(encode_query(statement))[-1] == ("Z", "T"), statement
            if ("D", ("4", "name4")) in client.exchange_messages(encode_execute("p") + SYNC):
                failed_cases.append(name)
            client.close()
    expect_equal(failed_cases, [], "cases that returned the erased row")


run_case(check_fetches)
