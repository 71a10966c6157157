"""With `cluster start --directory X --store X`, which starts and serves SQL, every purge fails with XX000."""
from _store_tools import fetch_rows, try_execute
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_purge() -> None:
    cluster = Cluster(coordinators=1, workers=1)
    store_options = [] if IS_CONTROL else [f"--store={cluster.directory}"]
    try:
        result = cluster.run_command("cluster", "start", "--directory", str(cluster.directory), *cluster.options, *store_options, check=IS_CONTROL)
        if result.returncode:
            print(f"the start was refused: {result.stderr}")
            return
        with cluster.connect() as connection:
            connection.execute("CREATE TABLE t WITH (erase_key = 'id') AS SELECT i AS id FROM generate_series(1, 9) i")
            connection.execute("ERASE FROM t WHERE id = 1")
            connection.execute("OPTIMIZE t PURGE")
            try_execute(connection, "VACUUM t")
            expect_equal(fetch_rows(connection, "SELECT state FROM system.erasures"), [("purged",)], "batch states")
    finally:
        cluster.__exit__()


run_case(check_purge)
