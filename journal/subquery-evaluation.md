# How often, and for which rows, a subquery is evaluated

## Problem

Decorrelation replaces a subquery with a join. That preserves the value of a deterministic expression that cannot fail,
and the differential generator produced no other kind. Comparisons with PostgreSQL showed three faults:

- The domain removed duplicate correlation values, so 1,000 rows got one UUID, and `DELETE ... USING ... AND random() < 0.5`
  deleted all rows or none.
- The domain merged `1 month` with `30 days`, and `0` with `-0`.
- Inner rows that no outer row selects, and subqueries in branches that no row takes, raised errors.

## Options

The rejected options were not built, and have no measurements.

| Fault | Option | Verdict |
|---|---|---|
| All | An operator that runs the subquery for each row | Rejected: a distributed query for each outer row |
| Volatility | A unique id for each outer row | Rejected: both copies of the outer plan need the same ids, so it must be materialized, which a correlated outer plan cannot be |
| Volatility | `row_number()` among the rows with equal correlation values | Chosen: every copy has the same set of (value, number) pairs, in any row order. All rows with one value go to one task |
| Volatility | Move the volatile filter into the join condition, or the select list above the join | Chosen where it applies, since it needs no domain |
| Equal values | Also correlate on the value's text | Chosen: real duplicates are still evaluated once |
| Errors | Carry errors as values, and raise them at the outer row | Rejected: it changes every kernel, aggregate and join |
| Errors | Join with the domain before an expression that can fail | Only for nested correlation: `IS NOT DISTINCT FROM` hides constants from `EqualityInference`, so a point lookup would scan the inner table |
| Errors | Semi-join with a copy of the outer rows | Chosen: the original equalities remain. It costs a second scan of the outer input |
| Branches | Make the branch's condition a column, and correlate the subquery with it | Chosen for a correlated subquery: the same semi-join then leaves it without input |
| Branches | Semi-join each source of the subquery with the first outer row that takes the branch | Chosen for an uncorrelated one. Correlating it was tried first, but cannot apply to a volatile subquery, and missed the join keys inside it |

A `Barrier` node keeps expressions that can fail above these joins. It also implements `MATERIALIZED`: sharing the plan
instead would stop harmless predicates from pruning files.

## Wrong guesses

- Moving the volatile predicate into the semi-join seemed enough for `DELETE ... USING`. But a condition that does not read
  the target makes the EXISTS uncorrelated, and a source with `ORDER BY random() LIMIT 1` was drawn again for each target
  row (480 rows deleted instead of 500). A volatile statement is now bound as a join.
- One notion of "can fail" was not enough. Almost all arithmetic can overflow, and holding `a.week = b.week - 53` above a
  join makes that join a cross product. `isPartial` covers only what fails on ordinary values, and only that costs a hash key.

## Result

EXPLAIN is unchanged for the 22 TPC-H and 103 TPC-DS queries at scale factor 0.01.

`PlanValidator` runs after each pass. Planning a dashboard query (one join, a grouping and a top-N) took 43, 49 and 60 µs of
CPU time with it, and 32, 23 and 37 µs without, alternately on a shared machine. It reported one defect of this change,
a shared plan that read an outer column, as XX000.
