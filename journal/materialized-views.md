# Materialized views in place of the rollup cache

## Problem

The [rollup cache](rollup-cache.md) lived in coordinators' memory. A restart or a purge lost it, users could not declare an entry, and its keys were physical plans, so no entry served a coarser query.
Every write waited for it against a timeout. At 730 million rows, dashboard p99 rose from 0.2 to 3.8 s after a sparse MERGE, probably because that timeout expired.

## Design

A view holds, for each partition, a base of partial aggregates and one pair of removed and added states for each later commit. [The architecture](../docs/architecture.md#materialized-views) names the parts.

| Question | Chosen | Other options, none of which was built |
|---|---|---|
| When are changed rows aggregated? | Once for each view, beside the commit. Queries only merge states, and the same deltas go to the store | In each query, as before: every query ran a plan over the changed rows, and rows cannot be stored without keeping a deleted customer's values |
| How are segments found? | By listing `views/`. The name holds all that a purge needs | Logging them like spanning indexes adds an entry every few seconds, a checkpoint field, and rules for backups and redaction, for data that can be recomputed. Under `data/`, garbage collection would have handled the aggregated table, but not a purge of a joined one |
| What happens after a restart? | The stored states move by the difference of two snapshots | Replaying the log reads every entry since the last segment. The difference needs no log, but rereads a file that was compacted in those seconds |
| Where is the rewrite? | On the fragments, with a second planning under fixed statistics if a declared view does not match | In the optimizer, it would have to know the coverage of the snapshot. On fragments alone, eager aggregation and key filters hide a match |
| What is an incremental view to the binder? | A plain view. So no failure of maintenance can change an answer | A relation of its own needs a second path for time travel, privileges and open transactions |
| What is a stored view? | A table with properties | A view with a hidden table needs its own rules for owners, drops and listings |
| `min` and `max` | A removal is harmless unless it had the group's extreme | Scanning after each removal, as before: two customer deletes a second would leave few partitions covered |
| A small write | Does not wait | Waiting keeps queries from ever waiting for a delta, but delays each commit by a read of its new file |

An automatic view needs 16 uses, and the old cache also served exact repetitions from the second. The workers' cache of each file's aggregates now covers those. That loss was not measured.

## Measurements

**The machine was overloaded (load average 50 to 220 on 32 cores).** Alternating runs of one build differed by up to 7x in p99, so the two builds then ran at the same time, each in its own cluster, and saw the same disturbances.
`mixed` at 40 queries/s for 45 s, 6 million rows, a MERGE of 20,000, 2 coordinators and 1 worker, with automatic views. No answer was wrong. Each cell has the rollup cache, then views, in milliseconds.

| Store | Dashboard p50 | Dashboard p99 | D1 p99 | D2 p50 | D3 p50 | W1 p50 | W2 p50 | W5 p50 | MERGE, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Cloud | 8.1; 7.1 | 23.9; 29.9 | 14.5; 18.5 | 10.6; 8.2 | 9.2; 6.5 | 103; 118 | 102; 113 | 155; 132 | 3.2; 3.5 |
| Cloud | 8.5; 7.1 | 20.9; 20.5 | 11.6; 18.0 | 10.5; 8.1 | 9.8; 6.5 | 89; 105 | 87; 86 | 146; 133 | 2.9; 3.0 |
| Directory | 7.4; 6.4 | 19.1; 19.8 | 12.6; 23.4 | 9.7; 7.4 | 8.8; 5.7 | 24; 25 | 22; 19 | 60; 59 | 0.6; 0.8 |

**The medians of reads improved, but p99 did not, and that of D1 is worse in all three pairs.** The probable cause is that a query now waits for the deltas of a commit that did not wait for them.
The views' deltas have since been computed concurrently, which was not measured. W1 is up to 18% slower for an unknown reason. A fourth run of the views had no partner, because the other build failed while generating data: its p99 was 355 ms, from a period in which commits stalled too.
Nothing here shows the effect on the sparse MERGE at 730 million rows.

After a restart of all nodes with empty disks, on the cloud store, the first four 30-day queries of a declared view took 140, 43, 58 and 85 ms. The same queries then took 530, 357, 350 and 343 ms without it.
That is one run on 6 million rows. The view had 673,000 groups, in 74 MB of heap and 8.4 MB of the store.

## What failed

- In the first restart run, the cluster stopped within 5 s of the view's creation, and built it again. Only a drain stores the last changes.
- A stored view at first recorded only the ids of its last refresh. A rebuilt table with an `erase_key`, or WITH NO DATA followed by time travel, then showed erased rows. Sources now accumulate, by id and by name.
- **Wrong guess:** that a view's `sum` serves `avg`. The optimizer turns `avg` into a sum and a count first, so it works only in the other direction.
- The test for expressions that read the time zone failed on an inexact numeric, and so did the repeated query.

## Simulation

`ViewSimulationTest` replaces the rollup cache's simulation, and must catch seven planted bugs instead of three. About 1,200 seeds gave no wrong answer and no erased value after a purge.
One seed exceeded the heap limit: with a few bytes free, the builder added a whole partition, the next maintenance evicted it, and the two repeated. A batch now starts only if the view's largest known partition fits.
With purges in every seed, only 4 stored deltas were loaded in 20 seeds, because each purge starts new chains. So half of the seeds have none.

## Left open

- A large write scans its changed rows again for each view, instead of aggregating them in its own plan.
- Workers do not read segments, so all views must fit into an eighth of a coordinator's heap. A state takes about 110 bytes.
- A view without an aggregation is stored, not incremental. Joins match only in the view's order.
