"""ADD FILES doubles rows whose source has expired, that bypassed the tracking of copies, or whose directory has moved.
A batch is also `purged` beside an original that is not tracked, or whose directory is absent for a while.

A statement with the prefix "2:" runs on a second connection. --control uses tracked copies, and moves no directory.
"""
import psycopg
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, expect_equal, run_case

RECREATE = "ALTER TABLE t RENAME TO o; CREATE TABLE t (LIKE o);"
RELOAD = "COPY t TO '{export}' (FORMAT parquet); DROP TABLE t; CREATE TABLE t (id bigint); COPY t FROM '{export}' (FORMAT parquet)"
SCRIPTS = {
    "expired": "CREATE TABLE s AS TABLE t; DROP TABLE t; VACUUM RETAIN '0 seconds'; CREATE TABLE t AS TABLE s",
    "exported": RECREATE + "COPY o TO '{export}' (FORMAT parquet); COPY t FROM '{export}' (FORMAT parquet)",
    "aggregated": RECREATE + "INSERT INTO t SELECT unnest(ids) FROM (SELECT array_agg(id) AS ids FROM o) AS a",
    "moved": "OPTIMIZE t",
    "staged": "COPY t TO '{export}' (FORMAT parquet); DROP TABLE t; CREATE TABLE t (id bigint); CREATE TABLE s (id bigint);"
              "COPY s FROM '{export}' (FORMAT parquet); INSERT INTO t TABLE s",
    "merged": RECREATE + "INSERT INTO t VALUES (0); ALTER TABLE t RENAME TO b; INSERT INTO b TABLE o; DELETE FROM b WHERE id = 0; CREATE TABLE t AS TABLE b",
    "truncated": "CREATE TABLE s AS TABLE t; TRUNCATE t; DROP TABLE t; CREATE TABLE t AS TABLE s",
    "raced": "CREATE TABLE s AS TABLE t; BEGIN; INSERT INTO s TABLE t; 2:TRUNCATE raced.s; COMMIT; DROP TABLE t; CREATE TABLE t AS TABLE s",
    "reexported": RELOAD + "; VACUUM RETAIN '0 seconds';" + RELOAD.replace("{export}", "{export}.parquet"),
    "renamed": "COPY t TO '{export}' (FORMAT parquet); DROP TABLE t; CREATE TABLE s (id bigint); COPY s FROM '{export}' (FORMAT parquet); ALTER TABLE s RENAME TO t",
    "reloaded": RELOAD + "; TRUNCATE t; COPY t FROM '{export}' (FORMAT parquet)",
    "atomic": "DROP TABLE t; VACUUM RETAIN '0 seconds'; CREATE TABLE t (id bigint); BEGIN; ALTER TABLE t ADD FILES '{directory}/';"
              "CREATE TABLE s AS TABLE t; DROP TABLE t; COMMIT; CREATE TABLE t AS TABLE s",
    "refilled": "CREATE TABLE s AS TABLE t; TRUNCATE t; ALTER TABLE t ADD FILES '{other_path}'; DROP TABLE t; CREATE TABLE t AS TABLE s",
    "partial": RECREATE + "INSERT INTO t VALUES (1); INSERT INTO t VALUES (2), (3)",
    "covered": "ALTER TABLE t RENAME TO o; CREATE TABLE t (id bigint); COPY (SELECT 0::bigint AS id) TO '{export}' (FORMAT parquet);"
               "ALTER TABLE t ADD FILES '{export}'; ALTER TABLE t RENAME TO b; INSERT INTO b TABLE o; CREATE TABLE t AS SELECT * FROM b WHERE id > 0",
    "dropped_earlier": "DROP TABLE t; CREATE TABLE t (id bigint); ALTER TABLE t ADD FILES '{other_path}'; DROP TABLE t; CREATE TABLE t (id bigint);"
                       "ALTER TABLE t ADD FILES '{directory}/';" + RECREATE
                       + "INSERT INTO t VALUES (0); ALTER TABLE t RENAME TO b; INSERT INTO b TABLE o; CREATE TABLE t AS SELECT * FROM b WHERE id > 0",
}
CREATE = "CREATE TABLE t (id bigint) WITH (erase_key = 'id', auto_compaction = false);"
PURGE = "ERASE FROM t WHERE id = %d; OPTIMIZE t PURGE; VACUUM t;"
PURGE_SCRIPTS = {
    "rotated": "ALTER TABLE t RENAME TO o;" + CREATE
               + ("INSERT INTO t TABLE o;" if IS_CONTROL else "COPY o TO '{export}' (FORMAT parquet); COPY t FROM '{export}' (FORMAT parquet);")
               + "DROP TABLE o;" + PURGE % 2,
    "occupied": "CREATE TABLE s AS TABLE t; DROP TABLE t;" + CREATE + ("" if IS_CONTROL else "ALTER TABLE t ADD FILES '{other_path}';") + PURGE % 0
                + "INSERT INTO t TABLE s;" + PURGE % 2,
    "unmounted": PURGE % 2,
}


def list_falsely_purged_cases(cluster: Cluster, connection: psycopg.Connection) -> list[str]:
    purged_cases = []
    for case, script in PURGE_SCRIPTS.items():
        directory = cluster.directory / case
        directory.mkdir()
        pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2, 3]}), directory / "a.parquet")
        for statement in (f"CREATE SCHEMA {case}; SET search_path = {case}; {CREATE} ALTER TABLE t ADD FILES '{directory}/';"
                          + script.format(other_path=cluster.directory / "other.parquet", export=cluster.directory / f"{case}.parquet")).split(";")[:-1]:
            connection.execute(statement)
        if case == "unmounted" and not IS_CONTROL:
            # An unmounted volume leaves an empty directory.
            directory.rename(cluster.directory / "volume")
            directory.mkdir()
            connection.execute("VACUUM t")
            (cluster.directory / "volume").replace(directory)
        connection.execute("VACUUM t")
        if connection.execute("SELECT state FROM system.erasures ORDER BY last_sequence DESC LIMIT 1").fetchone()[0] == "purged":
            purged_cases.append(case)
    return purged_cases


def check_untracked_copies() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection, cluster.connect() as other:
        doubled_cases = []
        other_path = cluster.directory / "other.parquet"
        pyarrow.parquet.write_table(pyarrow.table({"id": [4]}), other_path)
        for case, script in SCRIPTS.items():
            directory = cluster.directory / case
            directory.mkdir()
            pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2, 3]}), directory / "a.parquet")
            if IS_CONTROL:
                script = "CREATE TABLE s AS TABLE t; DROP TABLE t; CREATE TABLE t AS TABLE s"
            for statement in [f"CREATE SCHEMA {case}", f"SET search_path = {case}", "CREATE TABLE t (id bigint)", f"ALTER TABLE t ADD FILES '{directory}/'",
                              *script.format(directory=directory, other_path=other_path, export=cluster.directory / f"{case}.parquet").split(";")]:
                (other if statement.startswith(" 2:") else connection).execute(statement.removeprefix(" 2:"))
            if case == "moved" and not IS_CONTROL:
                directory = directory.rename(cluster.directory / "destination")
            try:
                connection.execute(f"ALTER TABLE t ADD FILES '{directory}/'")
            except psycopg.errors.ObjectNotInPrerequisiteState:
                pass
            if connection.execute("SELECT count(*) FROM t").fetchone()[0] != 3:
                doubled_cases.append(case)
        expect_equal((doubled_cases, list_falsely_purged_cases(cluster, connection)), ([], []), "cases with doubled rows, and purged beside their original")


run_case(check_untracked_copies)
