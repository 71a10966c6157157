# The rollup cache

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

## Left open

A partition that a large commit changed is scanned by each plan separately. A query grouped by partition merges its
states once more than needed, to convert the sums from their invertible form.
