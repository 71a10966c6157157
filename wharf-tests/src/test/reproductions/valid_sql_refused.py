"""Valid recursive queries and chained field selections fail with the SQLSTATE of invalid SQL."""
import psycopg

from harness import IS_CONTROL, Cluster, Violation, run_case

RECURSION = "WITH RECURSIVE r(id) AS (SELECT 1 UNION ALL (SELECT id + 1 FROM r WHERE id < 9 {})) SELECT max(id) FROM r"
CASES = [
    (RECURSION.format("EXCEPT SELECT id FROM hubs WHERE id > 3"), RECURSION.format("AND id + 1 NOT IN (SELECT id FROM hubs WHERE id > 3)"), 3),
    (RECURSION.format("INTERSECT SELECT id FROM hubs"), RECURSION.format("AND id + 1 IN (SELECT id FROM hubs)"), 4),
    ("SELECT max((address).position.x) FROM hubs", "SELECT max(((address).position).x) FROM hubs", 5),
]


def check_queries() -> None:
    failures = []
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        connection.execute('CREATE TABLE hubs (id integer, address row("position" row(x integer)))')
        connection.execute("""INSERT INTO hubs VALUES (2, NULL), (3, NULL), (4, '{"position": {"x": 5}}')""")
        for query, control_query, expected in CASES:
            try:
                actual = connection.execute(control_query if IS_CONTROL else query).fetchone()[0]
            except psycopg.errors.FeatureNotSupported:
                continue
            except psycopg.ProgrammingError as error:
                actual = error.sqlstate
            if actual != expected:
                failures.append(f"{query}: expected {expected}, got {actual}")
    if failures:
        raise Violation("\n".join(failures))


run_case(check_queries)
