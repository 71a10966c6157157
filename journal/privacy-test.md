# An independent test of policies, column privileges and erasures

## Problem

Row policies, column privileges and erase domains had only the tests of their authors. This test looked for a row or a
value that they should hide, as an ordinary user of a running cluster. The tester was a model that had written none of the
code, but could read it.

## Method

The cluster had 2 coordinators and 2 workers, first on the simulated store and then on MinIO. The first build was 261a5f32.

| Check | Method | Size | Result |
|---|---|--:|---|
| Results do not depend on hidden rows | Two schemas have the same visible rows. One also has hidden rows on which most expressions fail. A restricted user sends the same random statement to both, and the rows, errors and notices must be equal. 20 ways to hide rows (policies, views, ERASE with time travel and `table_changes`, DELETE), 9 layouts, and repeats that fill the caches | 17,969 statements | No difference |
| The same, beside a declared view | A materialized view has the groups of all rows. As a control, a superuser sent the queries on tables with policies, and about four in five failed | 4,139 statements | 4 differences: fault 3 |
| The same, after that fix | With more expressions that fail outside class 22 | 4,555 statements | No difference |
| Conditions that pass a barrier | Each comparison, cast and simple function on the extreme values of 19 types, under a policy with a subquery | 1,479 conditions, of which 340 fail on a hidden row | No difference |
| Column privileges | Whole rows, stars, joins, windows, `RETURNING`, MERGE, upserts, views and functions | About 100 statements | Fault 1, in a further case |
| Policies against PostgreSQL | `RowPolicyTest` with seed 9001 | 200 sets of policies | Equal |
| Erasure | A marker passes through writes, copies, views, errors, prepared statements and cursors. Five users then search the system tables, past versions, RESTORE, REVERT, the console's API, the metrics and the Iceberg metadata | 67 queries for each user | Only statement texts had it, for their user and for monitors, and only until the purge, as documented |
| Purge | A search for the marker in the store's objects, with Parquet and zstd decoded, and in the raw bytes of the nodes' directories and logs | 1,620 files | None. The same search found a marker that was not erased |
| Locations on MinIO | Patterns, escapes and `..` toward other prefixes, the store and adopted files; partitioned exports that are loaded again | About 50 statements | Refused, or equal rows |

`HiddenRowsTest` keeps a small form of the first two checks.

## Faults

| | What a restricted user could learn | Cause | Fix |
|---|---|---|---|
| 1 | All values of a dropped column | `table_changes` gives a column the values of the dropped one of its name. The grant and the policy were those of the new column | 65d23271 refuses the comparison without `SELECT` on all columns and rows |
| 2 | Whether any expression fails on a hidden row | A view is built from all rows, and `REFRESH` sent its owner the failure | 7425c3e6 applies the rule of `system.materialized_views` |
| 3 | A hidden value, from the message of `chr(n)` or `'NaN'::numeric` | View rewriting filters groups before a policy's join. It fell back to the query's own plan only for class 22, but expressions also raise 0A000, 42601 and 54000 | 9fa36e02 |
| 4 | About the table's row count | The key check of an INSERT scans hidden rows, and the query history showed that figure | 38002d1b |
| 5 | The recent statements of a dropped user of the same name | `system.queries` and the console compared names | They compare role ids, as the query history does |

The cause of fault 3 had two more effects. A view's failure and the log quoted the value, and a commit failed with the
expression's error instead of 40001. Faults 1, 2, 4 and 5 came from reading the code, and fault 3 from the random statements.

The simulated store also took `CopyObject` for an empty PUT, so an export to a prefix had empty files there (21c2325c).

## Wrong guesses

We expected the order of a scan's conjuncts to be the weak point, because a simple policy and the user's condition share one
filter. Dictionaries, partitions, indexes and cached filters all kept that order. The faults were in code that evaluates
a user's expression outside the statement's plan, or reads what the statement does not name.

## What remains

- **A conflict can depend on a hidden row.** The read set has a simple policy, and the keys of one with `IN (subquery)`. It lacks
  a subquery with an inequality. `DELETE ... WHERE s = 'guess'` then failed with 40001 exactly if a concurrent, hidden row had that value.
  Leaving the user's condition out of the read set would end that, but every such write would then conflict with every other. We kept the condition.
- **An error in a visible input can depend on the bounds of files.** In `u JOIN t ON id = 1 / k WHERE s = 'guess'`, where `u` has a zero, the division
  failed in 6 of 6 runs if a hidden row had that value. It failed in none if the value was beyond every file's bounds. Pruning changes the
  estimates, and an empty scan ends a join early. So a user can search for the bounds and partition values of files with hidden rows. The time of a
  query already tells that. To end both, a restricted user's conditions could prune nothing, and each of their queries would scan the whole table.
  The random statements missed it, because few of them have a visible input that fails.
- Time and memory were not measured as channels. LDAP, backups and the data files of an Iceberg publication were not part of this test.

## Other checks of the same build

| Against PostgreSQL | Result |
|---|---|
| Ranks and peer frames over 160,000 rows in 8 MB of memory | 109 equal. 67 failed with 53200. Of the 18 frames without `EXCLUDE`, only those with an offset do, as documented |
| Percentiles of time buckets; correlated `IN`; constant VALUES lists; `IGNORE NULLS`; rows in `count` | 60, 4,000, 1,000, 2,814 and 140 equal |
| Inlined SQL functions | 5,012 equal. Two print more zeros. Two differ for an argument that the body ignores, which also escapes the check of GROUP BY |

Eight sessions ran data-modifying `WITH` statements on three counters, a queue and a table's own count, with and without
transactions and idempotency keys. After 3,813 commits and 1,532 conflicts, the tables had exactly the acknowledged rows.

The combination test ran the new seeds 810000 to 810059 at 261a5f32, 820000 to 820063 at b13c5c29, and 820064 to 820098 and 830000 to 830044 at 37eab7b9. Only 820063 failed, and the fault is
the model's: for the covariance with a constant, PostgreSQL returns a rounding error of 2e-8, and Wharf returns 0. The test still reports that case.
