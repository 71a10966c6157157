"""`verify` reports no damage for a corrupt object under gc/, which stops every VACUUM or purge."""
from _store_tools import fetch_rows, run_wharf, try_execute
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_verify() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        store = cluster.directory / "store"
        connection.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT i AS id FROM generate_series(1, 9) i")
        for key in (1, 2):
            if key == 2 and not IS_CONTROL:
                content = bytearray((store / "gc/redaction").read_bytes())
                content[-5] ^= 1
                (store / "gc/redaction").write_bytes(content)
            connection.execute(f"ERASE FROM t WHERE id = {key}")
            connection.execute("OPTIMIZE t PURGE")
            try_execute(connection, "VACUUM t")
        try_execute(connection, "VACUUM RETAIN '0 seconds'")
        if run_wharf("verify", "--store", store).returncode != 3:
            expect_equal(fetch_rows(connection, "SELECT state FROM system.erasures ORDER BY first_sequence"), [("purged",), ("purged",)],
                         "batch states in a store that verify calls intact")


run_case(check_verify)
