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

`ViewSimulationTest` replaces the rollup cache's simulation, and must catch seven planted bugs instead of three. 670 seeds gave no wrong answer and no erased value after a purge.
One seed exceeded the heap limit: with a few bytes free, the builder added a whole partition, the next maintenance evicted it, and the two repeated. A batch now starts only if the view's largest known partition fits.
With purges in every seed, only 4 stored deltas were loaded in 20 seeds, because each purge starts new chains. So half of the seeds have none.

## Selections and removed rows

**Wrong guess:** that p99 comes from queries that wait for deltas. On the cloud store, 1 of 6,921 queries waited for over 1 ms, because deltas took 4 to 15 ms in the median and an append takes 50.
But reading the view took over 2 ms in 13% of the queries. It filtered each partition's pending deltas anew, and hashed and copied the groups three times. That was 54% of the 1.1 MB that a query allocated.

| Option | Verdict |
|---|---|
| Fold each delta at once | Not built: a customer's DELETE touches about 150 partitions of up to 2,400 groups |
| Cache each filter value's groups, with the deltas applied | Chosen. It changes only if a delta has that value. A fold now also builds the key index, which a query did before |
| A cache for each query text | Not built: ranges vary, and it would hold constants that a purge must find |

The first version gave wrong answers, which the simulation found within three seeds. All views shared one empty segment for a new partition, and so its cache.

On 30 machines, a MERGE of 8 million rows in 11,700 files was acknowledged about 29 s after its stages had ended. The inferred cause is that each of three views scanned the removed rows in every file again. So in
commit 2196d8ba, the MERGE keeps the views' old columns and aggregates them itself. Forbidding expressions that may fail would have excluded a cast of a timestamp to a date, so the plan runs again without the views after such an error.
The added rows are still scanned: they lie in few files, and an erase guard may drop some after the plan's root.

Each figure is one run of `mixed --queries D1,D2,D3` on 40 million rows in 365 files, on the cloud store and 16 idle cores, with checked answers.

| | Before | After |
|---|--:|--:|
| p50; p99 before the MERGE at 200 queries/s, ms | 4.4; 11.8 | 3.7; 9.6 |
| p99 during it; in the 10 s after it, ms | 15.9; 15.5 | 20.9; 13.9 |
| The MERGE, s | 2.54 | 2.41 |
| The MERGE with caches of 1% of the heap, s. It took 3.31 without views | 3.96 | 3.95 |

**At this size, the removed rows in the plan gain nothing measurable,** and the run on 30 machines was not repeated.
**That commit was reverted.** In seed 19 of the combination test, the second MERGE of a transaction, which has a NOT MATCHED BY SOURCE clause, marked rows of a file that its snapshot lacks, and failed with XX000.
An erase guard's scan of tombstones has the id 2,147,483,647. The capture numbered its own scans from the greatest id plus one, which overflowed, and so listed the files of every scan in the newest committed snapshot.
A second attempt must recognize its scans by a set of unused ids, and test tables with an `erase_key` in a transaction that has written.
 The view's read fell from about 20% to under 10% of a coordinator's CPU time, in profiles of different runs.
At 10,000 arrivals a second, the coordinators used 6.7 cores and the driver 7.7, and about 6,500 queries/s were answered. What limited them is not known.

Nine other aggregations ran before and after their automatic views existed. Eight got one, and their medians fell by 1.9x to 4.2x. The ninth took 15.4 and then 13.6 ms.

## Results against the goals

These are single runs of `bin/wharf bench mixed --queries D1,D2,D3` with automatic views, beside the writes, on the [simulated cloud store](../docs/testing.md#the-simulated-object-store).
Two coordinators (4 GiB) and two workers (16 GiB) had 16 cores of an idle AMD EPYC virtual machine. No answer was wrong. The build of the first two rows and the last also had a change to the MERGE that was withdrawn.

| Measure | Rows | Result | Goal |
|---|--:|---|---|
| p50 and p99 at 200 queries/s | 40 million | 3.7 and 9.6 ms | A p99 of 5 ms: missed |
| p99 in the 10 s after the MERGE | 40 million | 13.9 ms | Within 2x |
| Median DELETE, UPDATE and INSERT, with and without the views | 100 million | 85 and 82, 71 and 78, 120 and 130 ms | 1.2x |
| The MERGE with and without the views, with `--cache-percent 1` | 40 million | 3.96 and 3.31 s | 1.3x |
| The slowest query in the 10 s after `cluster start` returned with empty caches, after a stop and after SIGKILL. A separate client sent them, and did not check the answers | 100 million | 97 and 116 ms | 200 ms |
| Queries/s with `--rate 10000` | 40 million | About 6,500 on 6.7 cores, with a growing backlog | 10,000: missed |

## Left open

- A large write scans its changed rows again for each view. The reverted commit above has most of the alternative.
- Nothing bounds an automatic view's read by the cost of the scan that it replaces. It may wait 200 ms for a delta, and merges up to 131,072 groups on one thread.
- Workers do not read segments, so all views must fit into an eighth of a coordinator's heap. A state takes about 110 bytes.
- A view without an aggregation is stored, not incremental. Joins match only in the view's order.
