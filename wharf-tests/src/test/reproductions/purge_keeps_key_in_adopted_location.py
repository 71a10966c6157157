"""After `purged`, the commit log still holds the erased key and other column values in clear text."""
import shutil

import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, expect_equal, run_case

EMAIL = "alice@example.org"


def check_purge():
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        input_directory = cluster.directory / "input"
        for email, city in (EMAIL, "Tromso"), ("bob@example.org", "Oslo"):
            directory = input_directory / f"email={email}" / f"city={city}"
            directory.mkdir(parents=True)
            pyarrow.parquet.write_table(pyarrow.table({"id": [1]}), directory / "0.parquet")
        for statement in (
                "CREATE TABLE t (id bigint, email text, city text) WITH (erase_key = 'email', partitioning = 'email, city')",
                f"COPY t FROM '{input_directory}/' (FORMAT parquet)" if IS_CONTROL
                else f"ALTER TABLE t ADD FILES '{input_directory}/'",
                f"ERASE FROM t WHERE email = '{EMAIL}'", "OPTIMIZE t PURGE", "VACUUM t"):
            connection.execute(statement)
        shutil.rmtree(input_directory / f"email={EMAIL}")
        connection.execute("VACUUM t")
        expect_equal(connection.execute("SELECT state FROM system.erasures").fetchall(), [("purged",)], "state")
        store = cluster.directory / "store"
        names = [str(path.relative_to(store)) for path in sorted(store.rglob("*"))
                 if path.is_file() and EMAIL.encode() in path.read_bytes()]
        expect_equal(names, [], f"objects that contain {EMAIL} after `purged`")


run_case(check_purge)
