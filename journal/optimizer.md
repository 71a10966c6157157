# Optimizer and distributed planner

**Problem.** A dashboard query has 0.2 ms for planning, TPC-H and TPC-DS need decorrelation and a join order, and
serializable DML needs the plan's scans to be an exact read set. Calcite's pipeline took 235 to 3,133 µs for the dashboard
queries, without join ordering.

**Decision.** Fixed passes over immutable records (`Optimizer` lists them), then one bottom-up cut into fragments
(`Fragmenter`). There is no memo or rule engine, so equal statements and statistics give equal fragments.

## Planning time

Median of `Planner.plan` with the executor's constant evaluator, on a 32-core machine at a load average of about 30. The
statistics were an in-memory fake, so file pruning is not included.

| statement | runs | time |
|---|--:|--:|
| D1 to D7 | 20,000 | 26, 40, 41, 10, 3, 13, 13 µs |
| W1, W2, W4 | 20,000 | 12, 25, 128 µs |
| TPC-H, 22 queries | 200 | 0.08 to 1.4 ms |
| TPC-DS, 96 queries | 10 (cold) | 0.2 to 9.7 ms |
| INSERT of 100,000 VALUES rows | 3 (cold) | 15 ms |
| chain of 64 joins | 3 (cold) | 67 ms |

The TPC figures predate the estimate changes below. TPC-DS 36, 70 and 86, as written, use an output alias inside an ORDER BY
expression, which the binder refuses. The TPC plans were validated and some were read; none was executed.

## Choices

- **The domain join is lazy.** Neumann and Kemper join the inner plan with the distinct outer values first, and remove
  that join afterward where they can. `DependentJoin` pulls predicates up instead, and adds the domain only at the first
  operator that they cannot pass. One algorithm thus gives both the plain semi-join and the general form.
- **NOT IN needs no null-aware join.** It is an anti-join and one `bool_or(x IS NULL)` over the subquery, which is NULL
  for an empty one. NOT NULL constraints remove the second part. With several nullable columns, that part is a nested loop.
- **A copied plan must give the same rows.** A domain and NOT IN both evaluate a plan twice. One with a volatile call, a
  LIMIT, a window or a floating-point sum is shared through exchanges instead. A correlated one cannot be shared. At first
  its copies could then choose different rows among ties, which was only documented. `TieBreaker` now extends its orderings
  to all columns, and refuses what no order fixes. Refusing every correlated LIMIT was simpler, but `ORDER BY time LIMIT 1` is the usual "latest row" query.
- **Partial groups are gathered only on evidence.** Bounds say nothing about the distinct count of a string. A small default
  would give D2 two fragments, but would also send `GROUP BY tracking_number` to the coordinator. Unknown counts take the
  hash exchange, whose task count follows the real size; D2 has three fragments.
- **UNION ALL branches stay apart** until an exchange is needed anyway, so partial aggregation and top-N run in each scan's fragment.
- **Casts are unwrapped by a round trip** through the evaluator (narrow the constant, widen it again, compare), not by
  arithmetic for each pair of types, so the result agrees with the executor's rounding and time zone.

## What went wrong

- Each key of a join was first estimated against the smallest table in its equivalence class. In TPC-H 9 that split the
  composite key of `partsupp` over `part` and `partsupp`, and the plan broadcast the joined `lineitem` rows twice. Keys now
  prefer the relation that has most of them.
- The smaller estimate always became the build side, so TPC-H 2 probed with the 5 rows of `region` and exchanged the
  intermediate result once for each lookup table. A small scan is now the build side against any join.
- A selectivity of 0.5 for HAVING cost TPC-H 18 its key filter on `lineitem`. It is now 0.1.
- Every subquery that needs a domain copies the outer plan, including the earlier subqueries, so plans could double with
  each. Outer plans above 32 nodes are now shared.

## Testing

`PlanEquivalenceTest` runs random statements, with random false statistics, on simulated tasks, and compares them with a
nested-loop evaluation of the bound plan. It then replaces every row outside the read set and expects the same result.
About 23,000 statements showed no difference. Five deliberate faults (the count bug, key filters on anti-joins, a broadcast
right join, false `coveredByDeletes`, false NOT NULL) were each caught within 700 statements.

The same generator ran 952 statements on a two-worker cluster beside PostgreSQL 18: 890 were equal, PostgreSQL refused 56,
and 6 were MERGEs that got 21000, which Wharf raises for a repeated match even when no clause acts.

## Open

A large ORDER BY sorts on the coordinator. Aggregation below joins, distinct counts of strings, top-N for
each partition and skewed keys came later: see [sql-cliffs.md](sql-cliffs.md).
