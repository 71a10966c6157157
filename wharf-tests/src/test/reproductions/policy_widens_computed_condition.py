"""Under a policy with IN (SELECT ...), a write with a computed condition conflicts with changes of all visible rows.

Control: the policy lists its regions.
"""
import psycopg
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_commit() -> None:
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as owner, cluster.connect() as analyst:
        regions = "0, 1" if IS_CONTROL else "SELECT region FROM analyst_regions"
        owner.execute(f"""
            CREATE TABLE shipments AS SELECT i AS id, i % 2 AS region, 'C' || i AS email, 0 AS status FROM generate_series(1, 100) i;
            CREATE TABLE analyst_regions AS SELECT i AS region FROM generate_series(0, 1) i;
            CREATE ROLE analyst; GRANT ALL ON shipments, analyst_regions TO analyst;
            ALTER TABLE shipments ENABLE ROW LEVEL SECURITY; CREATE POLICY own_regions ON shipments USING (region IN ({regions}))""")
        analyst.execute("SET ROLE analyst; BEGIN; UPDATE shipments SET status = 1 WHERE lower(email) = 'c1'")
        owner.execute("UPDATE shipments SET status = 2 WHERE id = 50")
        sqlstate = None
        try:
            analyst.execute("COMMIT")
        except psycopg.Error as error:
            sqlstate = error.sqlstate
        expect_equal(sqlstate, None, "SQLSTATE of COMMIT beside an UPDATE of another row")


run_case(check_commit)
