# Choices that operators make at run time

The figures are CPU-ms, by the method of [many-groups.md](many-groups.md).

## The build side

With filters that the planner misjudged, a LEFT JOIN of 214,000 rows built tables of 4 million. Each task now compares the bytes of its two inputs,
and swaps them if needed: 2,320-2,760 before, and 548-590 after. Any local swap is right, because a task computes the same join of the same rows.

The first version compared only upper bounds, and did not swap this join, whose probe side is a filtered scan. It now reads up to eight morsels as a sample.
Buffering the probe side until it proves small was rejected, since a driver would have to wait for the table in the middle of a pipeline.
The misjudged side is still exchanged, which only a new plan could avoid.

## Key sets that remove nothing

A scan skips ever more batches while a key set keeps 90% of the rows. The one query measured had a cheap bitmap of integers, and **showed no gain**
(445-505 and 413-505). Sets of strings, which cost more, were not measured.

The first version skipped in every query. A review found that an aggregation below the join would then see part of a group, so that
`sum(x) / (count(*) - 1)` could divide by zero. Only a scan that streams into its join may skip.

## The columns of a top-N

A top-N of unclustered data loaded all columns for each segment that had a candidate, and later segments displaced most candidates. It now notes
positions, and reads the survivors at the end. With `--cache-percent 12`, the top 20 of 25 columns fell from 200-216 to 137-163, with no
lower latency, and the top 10 of 12 columns from 41-70 to 24-32. The new build also writes its disk cache in the background, which may be part of that gain.
Columns in memory are read at once, since a second pipeline would cost more than it saves. Each worker still fetches its own first rows.

## Percentiles

A group's values now spill, and the result is selected from the blocks in a few passes. Two percentiles of 100 million doubles failed with 53200 on a
1 GiB coordinator, and now take 5 s. The median of 16 million fell from 1,875-2,385 to 1,185-1,545. Two percentiles of one column share their values:
132-240 before, 111-120 after. Selecting on the workers in several rounds would move no values, but needs a plan with a loop, and was not built.

## Kernels

| Query on 4 million strings | Before | After | Change |
|---|--:|--:|---|
| `LIKE '%777%'` | 69-70 | 51-55 | Short adjacent strings are searched as one buffer |
| `ILIKE` | 69-80 | 44-46 | The same |
| `upper(x) LIKE` | 193 | 42-55 | A column is converted at once if it is ASCII |
| `max(lower(x))` | 236-267 | 101-109 | The same |
| `max` of `substr`, `trim` and `split_part` | 790-827 | 707-747 | Results refer to their argument. Copying was not the main cost |

A dimension's filter reaches its fact scan as an `IN` list, which took 30% of `daily_revenue`. A table of flags over the packed column took the
query from 105-127 to 61, the cost that it had with a key set. A branchless COALESCE and a vectorized selection of join matches lowered their
shares of the samples from 10% to 5% and from 7% to 2%, with no measurable change of the queries' totals.
