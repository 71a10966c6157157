"""A regular expression that ignores case equates more forms of a letter than PostgreSQL does.

PostgreSQL matches a pattern's character, its upper case and its lower case. RE2/J matches every character with the same case folding.
"""
from harness import IS_CONTROL, Cluster, expect_equal, run_case


def check_case_folding() -> None:
    subject = "\N{GREEK SMALL LETTER TAU}" if IS_CONTROL else "\N{GREEK SMALL LETTER FINAL SIGMA}"
    with Cluster(coordinators=1, workers=1) as cluster, cluster.connect() as connection:
        matches = connection.execute("SELECT %s ~* %s", (subject, "\N{GREEK CAPITAL LETTER SIGMA}")).fetchone()[0]
    expect_equal(matches, False, "match of a capital sigma")


run_case(check_case_folding)
