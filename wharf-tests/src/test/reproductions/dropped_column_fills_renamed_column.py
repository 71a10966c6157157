"""ADD FILES reads a dropped column's values into a column that had its name earlier."""
import psycopg, pyarrow as pa, pyarrow.parquet as pq
from harness import IS_CONTROL, Cluster, expect_equal, run_case

def check_former_name():
    with Cluster(coordinators=1, workers=1, heap="512m") as cluster, cluster.connect() as connection:
        results = {}
        for name, columns, drops in [("t", {"id": [1], "a": [7]}, True), ("u", {"id": [1], "b": [5], "a": [7]}, True), ("v", {"id": [1], "a": [7]}, False)]:
            path = cluster.directory / f"{name}.parquet"
            pq.write_table(pa.table(columns), path)
            connection.execute(f"CREATE TABLE {name} (id bigint, {'b' if IS_CONTROL else 'a'} bigint)")
            if not IS_CONTROL:
                connection.execute(f"ALTER TABLE {name} RENAME COLUMN a TO b")
            connection.execute(f"ALTER TABLE {name} ADD COLUMN a bigint")
            if drops:
                connection.execute(f"ALTER TABLE {name} DROP COLUMN a")
            try:
                connection.execute(f"ALTER TABLE {name} ADD FILES '{path}'")
                results[name] = connection.execute(f"SELECT * FROM {name}").fetchall()
            except psycopg.Error as error:
                print(name, error)
                results[name] = error.sqlstate
        print(results)
        if results["t"] != "42702":
            expect_equal(results["t"], [(1, None)], "rows")

run_case(check_former_name)
