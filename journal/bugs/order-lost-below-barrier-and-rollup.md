# Correlated subqueries and grouping sets ignored a sorted input

**Found by** an independent model-run comparison with PostgreSQL. Both are gaps of [the fix of implicit order](implicit-order-lost.md), and the last release has them too.

| Symptom | Cause | Fix |
|---|---|---|
| `(SELECT status FROM newest_first WHERE parcel_id = p.id LIMIT 1)` ignored the view's ORDER BY for all but its owner, and an UPDATE stored the wrong row. So did a MATERIALIZED WITH query, and a subquery with LIMIT or OFFSET | Two functions found a plan's order. `OrderEnforcer` saw keys that a projection omits, and added no sort. `DependentJoin` used the other function, which lost those keys | That function is deleted, and both use `OrderedPlan.exposeKeys` |
| `string_agg` over a sorted subquery had the stored order under ROLLUP | `OrderKeys` took the repetition of rows for each set as unordered, so the sort was removed | Each copy carries its row's keys |

**Failed attempt.** The keys were first kept in each group's state, which cannot spill, and a second test got 53200. The copies of a sorted subquery's rows are now sorted instead.
A `string_agg` of 3 million values under ROLLUP then fits into heaps of 768 MiB, where it failed before either fix.

**Cost.** One sort of the repeated rows. Not timed.

**Tests.** The cases of a correlated subquery and of grouping sets in `implicit-order.sql`, which PostgreSQL confirms.
