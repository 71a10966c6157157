"""One user's view that expands beyond the limit of a statement fails no other user's query of columns."""
from harness import IS_CONTROL, Cluster, expect_equal, run_case
from _guards import try_execute


def check_catalog() -> None:
    with Cluster(coordinators=1, workers=1, heap="1g") as cluster:
        administrator = cluster.connect()
        administrator.execute("CREATE TABLE facts (id int); CREATE ROLE analyst LOGIN; CREATE SCHEMA sandbox; GRANT ALL ON SCHEMA sandbox TO analyst; CREATE ROLE reader LOGIN; GRANT SELECT ON facts TO reader")
        analyst = cluster.connect(user="analyst")
        analyst.execute("CREATE VIEW sandbox.base AS SELECT 'x'::text AS label")
        analyst.execute("CREATE VIEW sandbox.report AS " + " UNION ALL ".join(["SELECT label FROM sandbox.base"] * 60))
        analyst.execute(f"CREATE OR REPLACE VIEW sandbox.base AS SELECT '{'x' * (1000 if IS_CONTROL else 200_000)}'::text AS label")
        reader = cluster.connect(user="reader")
        outcomes = [try_execute(reader, query) for query in (
            "SELECT column_name FROM information_schema.columns WHERE table_name = 'facts'",
            "SELECT attname FROM pg_attribute WHERE attrelid = 'facts'::regclass",
            "SELECT a.attname FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid WHERE c.relname = 'facts'")]
        expect_equal(outcomes, ["ok"] * 3, "outcomes of another user's queries of the columns of facts")


run_case(check_catalog)
