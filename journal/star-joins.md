# Star joins

A profile of the retail dashboard showed that its slowest queries scanned the customer dimension, or built its join table, in every
execution. The cache of join tables was meant to prevent that, but its key contained variable names, it had a 24th of the cache, and the
planner chose the build side as if every build cost the same.

## Decisions

- The cache key is canonical, so different statements share one table. Tables without a filter have a fifth of the cache.
- `JoinHistory` counts the queries on each version of a table. From the third, and from one for every two workers, `KeptJoinTables`
  makes it the build side. Every worker builds the whole table, which a single query would not repay.
- `KeyPredicates` evaluates a filter on a dimension of up to 100,000 rows while planning, in the statement's snapshot. Writes keep their key
  sets, which their read sets are built from.
- A tuple `IN` implies one list for each column. `GroupTotals` turns a window total over 50,000 or more groups into an aggregation.

## Measurements

One coordinator and three workers shared a machine with a load average of 20 to 200. The fact table had 10 million rows. A client sent each query
to the old and the new build in turn, and compared the answers. These are medians in milliseconds.

| Query | Latency before | After | Workers' CPU before | After |
|---|---|---|---|---|
| `buyers_by_segment` | 34 | 20 | 99 | 57 |
| `customer_history` | 14 | 11 | 20 | 11 |
| `daily_revenue` | 11.5 | 12.9 | | |
| 4.6 million rows selected through a table of days | 13.5 | 6.9 | 15.5 | 1.1 |
| Tuple `IN` | 88 | 11 | 361 | 14 |
| Share of a total, with `OVER ()` | 93 | 45 | 55 | 93 |

The last three were written to exercise their rewrites. In the last, the coordinator's CPU time fell from 125 to 19 ms. `team_objectives` and
`top_products` did not gain. The pruning of MERGE clauses was checked in plans, and not timed.

## What failed

The first version put the keys on any scan below the probe side. Review found that they could then become part of the key of another table's cached
join table, which a purge of the dimension does not evict. They now go only to the scan that streams into the join.
