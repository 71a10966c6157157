"""`~*` matches only a letter's upper and lower case, as in PostgreSQL. RE2 also folds the final sigma and the long s."""
from harness import Cluster, expect_equal, run_case


def check_variants() -> None:
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        expect_equal(connection.execute("SELECT 'ς' ~* 'Σ', 'ſ' ~* 's'").fetchone(), (False, False), "matches")


run_case(check_variants)
