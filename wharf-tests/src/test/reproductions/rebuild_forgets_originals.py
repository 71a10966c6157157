"""A rebuilt table's batch is `purged` while the adopted original with the erased row exists."""
import pyarrow
import pyarrow.parquet

from harness import Cluster, expect_equal, run_case

CREATE = "CREATE TABLE t (id bigint) WITH (erase_key = 'id', auto_compaction = false);"
PURGE = "ERASE FROM t WHERE id = %d; OPTIMIZE t PURGE; VACUUM t; VACUUM DROPPED;"
LAST_STATE = "SELECT state FROM system.erasures ORDER BY last_sequence DESC LIMIT 1"
# Each script follows the copy of t into s, and ends with the copy back.
SCRIPTS = {
    "control": "DROP TABLE t;" + CREATE + "INSERT INTO t TABLE s;",
    "purged": "DROP TABLE t;" + CREATE + PURGE % 0 + "INSERT INTO t TABLE s;",
    "truncated": "TRUNCATE t; DROP TABLE t;" + CREATE + "INSERT INTO t TABLE s;",
    "past": "TRUNCATE s; DROP TABLE t;" + CREATE + "INSERT INTO t SELECT * FROM s FOR VERSION AS OF {version};",
}


def check_originals() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        purged_cases = []
        for case, script in SCRIPTS.items():
            path = cluster.directory / "lake" / f"{case}.parquet"
            path.parent.mkdir(exist_ok=True)
            pyarrow.parquet.write_table(pyarrow.table({"id": [1, 2]}), path)
            connection.execute(f"CREATE SCHEMA {case}; SET search_path = {case}")
            connection.execute(f"{CREATE} ALTER TABLE t ADD FILES '{path}'")
            connection.execute("CREATE TABLE s AS TABLE t")
            version = connection.execute("SELECT max(sequence) FROM system.commits").fetchone()[0]
            for statement in (script.format(version=version) + PURGE % 2).split(";")[:-1]:
                connection.execute(statement)
            if connection.execute(LAST_STATE).fetchone()[0] == "purged":
                purged_cases.append(case)
            # Nothing else may keep this batch, or that of the next case, from completing.
            path.unlink()
            connection.execute("VACUUM t")
            expect_equal(connection.execute(LAST_STATE).fetchone()[0], "purged", f"state of {case} without its original")
        expect_equal(purged_cases, [], "cases that are purged beside their original")


run_case(check_originals)
