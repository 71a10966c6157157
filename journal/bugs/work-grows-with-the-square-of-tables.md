# Purges and maintenance grew with the square of the tables

**Found by** the tests of limits, with `purge_with_dropped_tables_stalls_commits.py`, `many_tables_saturate_leader.py` and `vacuum_dropped_is_slow.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A purge stopped all commits | `ResidualCopies` searched all copies for their minimum after each added one | It keeps the minimum. An entry has at most 50,000 such additions |
| The leader used all its cores | Any commit started four jobs for every table each second, and one of them summed the inline bytes of all tables | Snapshots keep `TableTotals`. `TableChanges` examines changed tables at once, and 256 others in each round |
| A purge took almost a second for each dropped table | Each had a collection of its own, and about ten sequential listings | One collection, with 64 listings at a time |

The same mistake was in the limits on file metadata and definitions, which visited all tables in each commit, and in drops of many tables with erase keys or adopted files.

**Measured** on a busy machine, in single runs. The earlier figures are from the runs that found the bugs.

| Case | Before | After | At ten times the tables |
|---|---|---|---|
| The longest gap between commits in a purge, 40,000 dropped tables | Over 15 s | 0.9 s | 1.8 s, on one coordinator |
| The leader's cores at one commit a second, 12,000 tables | All 3 | 0.13 | 0.61 |
| `VACUUM DROPPED` and `VACUUM t` at cloud latency, 100 dropped tables | 74 s | 4.6 s | 14 s |

**Cost.** With more than 256 tables, an unchanged one retries a failed rewrite later: after one second for each 256 tables.

**Left.** These are linear in the tables, for one statement: the search for an index's name in CREATE TABLE, DROP SCHEMA, the drop of a table with an erase key, and every commit near a limit.
A purge lists its residual tables once for each erased table.

**Test.** `ManyTablesTest`, `CatalogLimitsTest`, `TableChangesTest` and `CopyRemovalsTest`, which count passes and requests.
