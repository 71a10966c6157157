# Checking SQL against PostgreSQL

**Problem.** The parser, binder, optimizer, expressions and operators each had tests, but no independent oracle had
seen them together on a cluster.

## Reaching the distributed plans

The planner chooses hash exchanges above 100,000 build rows, and key filters above 1,000,000 scanned rows.

| Option | Result |
|---|---|
| Large tables on both servers | With 200,000 rows, about 430 statements in a run that did 2,800 with padding, and 9% were skipped instead of 2%. Kept as a property. |
| Settings that lower the thresholds | Not built: a product option that only a test would use. |
| Padding rows that only Wharf stores, hidden by a predicate that the estimator cannot see through | Chosen. The table is sorted by a random column, so the visible rows are spread over pages and row groups. |

## Keeping one right answer

Two engines may evaluate expressions in different orders, so a failing expression inside a join can be an error in
only one. The generator therefore has two kinds of statement: queries whose expressions cannot fail, and single
operations on edge values, whose SQLSTATEs must match. Floats in queries are multiples of 0.25, so their sums do not
depend on order.

## What it found

The guess was that random joins and subqueries would find many wrong answers. They found none in about 60,000
statements, including runs with 24 MB of task memory and almost no cache. The faults came from elsewhere:

| Source | Fault |
|---|---|
| PostgreSQL's `aggregates` and `window` regression queries | `sum(1 / x) FILTER (WHERE x > 0)` divided by zero. An aggregate over a subquery belonged to the wrong query level. `var_pop` of five integers was 21703.999999999996. |
| Its `subselect` queries | A correlated `random()` ran once for all rows. |
| Directed tests of guards | A subquery in a CASE branch failed on rows that do not take the branch. |
| Random operations | `degrees` and `radians` did not raise overflow and underflow. |
| Random statements with little memory | `DISTINCT ON` buffered a whole partition. |

The two faults with guards show the generator's blind spot: expressions that cannot fail never test a guard. Those
cases are now fixed statements in `DifferentialTest`.

The oracle has faults too. PostgreSQL 18.6 mixes up the `SET (a, b) = (SELECT ...)` of two WHEN clauses of a MERGE, so
the generator avoids that. It also crashes on, or answers wrongly, several regression queries of its development
branch; a model judged those.

With `EXCLUDE TIES` and a frame that does not contain the current row, its `last_value` and `nth_value` contradict its own
`string_agg` of that frame (seed 9): for the frame `1,2` it gave NULL, and Wharf 2. The generator avoids that too.

## Still open

Four random queries timed out after 60 s in Wharf, and took under a second in PostgreSQL. Each has joins
without a selective key. The likely cause, not confirmed, is that PostgreSQL never runs a subplan when the other side of
its join is empty, while Wharf builds every hash table first. [sql-cliffs.md](sql-cliffs.md) describes a guard for that case.

## Results before the first release

These results are against PostgreSQL 18.6, and were recorded at commit 8d42a5c6, before the first release. The regression files are from PostgreSQL's development branch, without their
statements on roles, functions, triggers, indexes and plans.

| Suite | Statements | Same answer | Same error | Unsupported | Wrong answers |
|---|--:|--:|--:|--:|--:|
| sqllogictest: samples of 144 files, and all of `select1`-`select5` and `evidence` | 213,181 | 213,155, errors included | | 26 | 0 |
| `merge.sql` | 552 | 417 | 83 | 52 | 0 |
| `update.sql` | 205 | 99 | 53 | 53 | 0 |
| `delete.sql` | 10 | 9 | 1 | 0 | 0 |

In sqllogictest, 351 answers are PostgreSQL's and not SQLite's. Triggers, `REINDEX` and bit strings are unsupported.
In the regression files, `PARTITION BY`, inheritance, constraints, `ON CONFLICT`, DML on views or inside WITH, whole-row
values, system columns such as `ctid`, and `old` and `new` in `RETURNING` are. A statement that Wharf refused was not sent
to PostgreSQL, so up to 68 of the equal errors are for a table that was therefore never created.
