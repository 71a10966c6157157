"""ADD FILES doubles rows whose source has expired, that bypassed the tracking of copies, or whose directory has moved."""
import psycopg
import pyarrow
import pyarrow.parquet

from harness import Cluster, expect_equal, run_case

RECREATE = "ALTER TABLE t RENAME TO o; CREATE TABLE t (LIKE o);"
SCRIPTS = {
    "expired": "CREATE TABLE s AS TABLE t; DROP TABLE t; VACUUM RETAIN '0 seconds'; CREATE TABLE t AS TABLE s",
    "exported": RECREATE + "COPY o TO '{export}' (FORMAT parquet); COPY t FROM '{export}' (FORMAT parquet)",
    "aggregated": RECREATE + "INSERT INTO t SELECT unnest(ids) FROM (SELECT array_agg(id) AS ids FROM o) AS a",
    "moved": "OPTIMIZE t",
}


def check_untracked_copies() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        doubled_cases = []
        for case, script in SCRIPTS.items():
            directory = cluster.directory / case
            directory.mkdir()
            pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2, 3]}), directory / "a.parquet")
            for statement in [f"CREATE SCHEMA {case}", f"SET search_path = {case}", "CREATE TABLE t (id bigint)", f"ALTER TABLE t ADD FILES '{directory}/'",
                              *script.format(export=cluster.directory / "export.parquet").split(";")]:
                connection.execute(statement)
            if case == "moved":
                directory = directory.rename(cluster.directory / "destination")
            try:
                connection.execute(f"ALTER TABLE t ADD FILES '{directory}/'")
            except psycopg.errors.ObjectNotInPrerequisiteState:
                pass
            if connection.execute("SELECT count(*) FROM t").fetchone()[0] != 3:
                doubled_cases.append(case)
        expect_equal(doubled_cases, [], "cases with doubled rows")


run_case(check_untracked_copies)
