# The rollup cache

This cache has been replaced by [materialized views](materialized-views.md).

## Problem

With the [per-file cache](result-cache.md), a repeated query costs workers little, but still sends a task to each
worker that has one of its files. On 300 workers that fan-out alone has a p99 of 155 to 290 ms at 40 queries/s, and
overloads a sender at 100. So the coordinator must answer by itself. But two privacy deletes a second each touch up to
half of the 365 partitions, so an entry that is invalidated by a change would live for about a second.

## Design

- **An entry is one partition's states at one log sequence.** Each partition has a log of its changes, and a sequence
  from which that log is complete. Every limit, failure and eviction does the same thing: it advances that sequence. So
  exactness rests on one invariant, and everything else affects only the hit rate.
- **Changed rows are fetched once and applied lazily.** Updating about 100 entries of each changed partition at every
  commit would cost more than the queries. One local task for each query runs the changed rows through the query's own
  operators, grouped by entry and sign. A row that fails an expression may not be in the snapshot, so a failure is a miss.
- **An older snapshot applies the same rows with opposite signs,** and stores nothing.
- **Fetches are small and ordered by the last use of their partitions,** so a query waits for about 32 files, not for a
  whole delete. Partitions that were idle for 2 s have their own queue, because their columns may come from the store.
- **A miss is the same fragment, also grouped by the partition expression,** on the files of the missing partitions.
  Grouping by file id was rejected unbuilt: it disables bundles, and relays could merge nothing.
- **Partitions come from a list of their own,** so a hit lists no file.
- **Admission observes the first run.** The planner's estimates cannot tell few groups from many under skew or for
  adopted strings. A key is admitted if its tasks' output suggests at most 512 KiB for each partition, and is rejected if its
  groups then have under 4 rows each. All thresholds are reasoned, not tuned.
- **A large commit is not prepared.** Concurrent misses share one scan, so each plan scans each partition about once for each
  coordinator, which is less than the same queries do without the cache.

## Measurements

**The machine was overloaded (load average 110 to 170 on 32 cores),** so no latency is reported, and CPU times vary by
up to 2x between rounds. 30 million rows in 365 files, 1 coordinator, 2 workers, pgbench in a closed loop, with 2 deletes and 2 updates
a second. Three alternating rounds of 4 s on the same processes, after 80 s of warm-up. "Off" is a transaction with an
uncommitted CREATE TABLE, which keeps the per-file cache. CPU milliseconds a query, with the writes and without the JIT compiler:

|query|no task for a worker|workers, off|workers, on|coordinator, off|coordinator, on|
|---|--:|--:|--:|--:|--:|
|D1|100%|3.4 to 4.3|0.2 to 0.4|3.0 to 4.2|1.5 to 2.2|
|D2|90 to 92%|6.3 to 9.4|1.5 to 3.4|6.6 to 8.3|7.1 to 9.3|
|D3|92 to 95%|3.6 to 8.3|0.5 to 2.2|2.9 to 5.6|2.8 to 5.8|
|A2|97 to 100%|14 to 23|1.3 to 7.7|4.6 to 8.2|11 to 18|
|a sum by a key that never repeats|0|1.5 to 2.4|1.5 to 2.4|1.7 to 2.9|1.8 to 3.5|

With two workers the coordinator saves few messages. A2 costs it more, because it merges 65,000 states on one thread.

In `mixed` on that table at 100 queries/s with 2 coordinators, 93% of the admitted aggregations scanned nothing before the MERGE, and 60%, 66% and
74% in the three periods of 10 s from its start. The oracle found none of 13,285 answers wrong. The cache has not been measured by
itself on many machines.

## What failed

- The first admission rule used the sum of the tasks' outputs. Relays merge those, and stop merging large ones, so by calculation A2 on 300
  workers would have sent 75 MB to the coordinator at its second use. The rule now multiplies the largest output by a partition's
  holders. A2 is therefore not cached at that scale, where its 30 million customers are also too many to join on the coordinator.
- Rejection was at first by key. D6 has 500 keys, so 120 of 885 queries ran once by partition, and then again as planned. A rejection now also
  keeps out the plan's other filters that have at least half as much output.
- The first wait for changed rows counted from the query. A fetcher that had fallen behind would then have added 200 ms to every query.

## Hot rollups

On 300 workers the design above mostly missed: D2 and D3 had a median of 140 ms, against 18 ms for D1. Their 60 and 40 filter values, 365 partitions and 4
coordinators make 146,000 entries, each filled by a query that waited for it. The coordinators also sent about 1,600 fetch tasks a second, by calculation.

| Option | Outcome |
|---|---|
| Lift every equality filter | Not built. D3's constant `status` would multiply its groups by 8. Only columns whose constants were seen to vary are lifted |
| Update a lifted entry in each query | Not built. It copies 2,400 groups to change one. A query selects its groups first, and a background task folds the changes |
| Carry the changed rows in the log entry | Rejected: it would store a deleted customer's values |
| Key shared changes by commit id | Not built. It needs a hook at the commit, after the warming, and must follow savepoints. A key of files and positions needs neither |
| Prepare the full states after a large write | Not built. That reads the whole table, and the commits in between must still be applied. Deltas read only the changed rows |
| One signed delta instead of two | Not built. A sum's state is NULL at a count of zero, so it would lose an update |
| Select removed rows by sending complemented bitmaps | Not built: about 115 MB for each rollup. Workers read the stored vectors instead |
| Each coordinator fills a share of the partitions | Not built. Copying from the committer also refills a restarted coordinator |

`mixed` at 40 queries/s, 12 million rows in 730 adopted files, 2 coordinators and 4 workers on 6 cores. Each figure covers 60 s that include the MERGE, in
three alternating runs. **The machine was overloaded (load average 20 to 85), so only the counts are results.** All mechanisms changed together. Misses include D6's attempts.

| | Before | Hot rollups |
|---|--:|--:|
| Admitted aggregations that scanned, of about 1,280 | 412, 416, 409 | 16, 24, 30 |
| Tasks on workers, of all statements | 10,844, 10,860, 10,776 | 4,682, 4,653, 4,757 |
| Megabytes to and from workers | 135, 138, 137 | 115, 114, 116 |
| Files fetched after a commit | Not counted | 0, 0, 4 |
| Partitions filled again after the MERGE | | 0, 0, 0 |
| Wrong answers, of about 5,270 | 0, 0, 0 | 0, 0, 0 |

Writes pay for it. In the first two pairs, the medians of the small writes were 15 to 30% higher, and the MERGE took 9 and 27% longer. In the third, under a changing load, they were 2 to 3 times as high.

### What failed on 100 workers

- **Wrong guess:** that a plan which has entries will be used again. The benchmark's checksum reads all 17 columns twice, so every change was fetched with
  uncached strings for 10 minutes, which took about half of a worker's CPU. Columns now count only when a query finds an entry, and for 45 s.
- The same checksum, run for each partition, then became hot by its number of uses. A plan must now repeat one partition.
- The scans of the MERGE's removed rows took 19 to 24 s. Idle workers took over their splits, and read 0.4 to 6.7 GB from the store for each. Background scans now keep their splits.
- Starting those scans before the new files are written would have gained 1.4 s, so it is not built.

The simulation found that a coordinator with a full cache copied entries, evicted them and copied them again. A request now names the free bytes.

## Left open

Each hot rollup scans a large write separately. A purge, or a change of a joined table, drops hot rollups, and refilling 365 partitions takes about 40 s of queries.
Workers no longer see the columns that only hot rollups read as hot, so after 10 minutes they stop warming those in new files.

A query grouped by partition merges its
states once more than needed, to convert the sums from their invertible form.
