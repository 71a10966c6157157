# Operators

## Problem

A dashboard query spends its time in three places above the scan: fixed costs, assigning group ids,
and adding to accumulators. The same operators must also finish on inputs far larger than memory.

## Method

Whole plans through `PlanExecutor`, over generated batches of 2,048 rows, with no scan or filter.
Each figure is the best run within 1.5 s (0.6 s for eight slots), from one JVM with ZGC and
transparent huge pages unless stated. The machine (Zen 5, AVX-512) was shared, with a load average of
10 to 28, and repeated measurements differ by about 20%. Only large ratios mean anything.

## Results

The last run, at a load average of 28. A tiny task (one row, aggregated and sorted) takes 3 µs.

|Shape|Input rows|One slot, million rows/s|Eight slots, ms|
|---|--:|--:|--:|
|D1: 8 dictionary groups, 85% in one; count, sum|8.4M|712|2.7|
|D2: a constant date and 40 codes; count, sum, avg|8.4M|208|7.4|
|D3: join to 2,048 rows, 12 groups|8.4M|265|5.3|
|D6: skewed keys from 1M values, then top 20|0.5M|14|18|
|D7: 5 groups, distinct of 1M ids, max|2.1M|130|6.4|
|A2: build and probe 1M dense keys, 360 groups|8.4M|79|29|
|Aggregation of 4M sparse keys|8.4M|8|317|
|Hash join to 2M sparse keys|8.4M|11|107|
|Sort by one random integer|4.2M|9|331|
|Top 100|8.4M|1,827|1.6|
|Running sum in 50 partitions|1M|3.7|111|
|Sum over 1,001 rows in 50 partitions|1M|2.1|203|

## Group ids

One hash table numbers the keys. An array in front of it caches ids by a mixed-radix code of
dictionary codes and bounded integers. Indexing accumulators by the code directly would save the
translation (about a fifth of D1's samples before the SIMD sums), but every new dictionary would then
need a merge. With the cache, a new dictionary costs one hash lookup for each code in use, and a batch
of fewer than 16 rows bypasses the cache. The direct variant was not built.

The table matches a whole batch by 32 hash bits, and then verifies keys column by column. That one
table serves every key type, with no packed or serialized key formats.

## Sums for few groups

|Variant|D1 shape, million rows/s|
|---|--:|
|Four scalar stripes|482|
|Masked SIMD, four groups a pass|830|
|Masked SIMD with `-XX:UseAVX=2` (load average 18)|355|

Wrong guess: that stripes would be close enough to SIMD. They cost about 0.8 ns a row for each pass. On AVX2
the gain is not established: the D3 shape, which does not use SIMD there, slowed by as much in the
same run. SIMD is used up to twice the lane count in groups, stripes up to 64, and plain scattered
additions beyond. Moving the overflow call out of the scattered loop seemed to take the D2 shape from 211 to 256, but
the next run gave 208, so it was reverted.

## count(DISTINCT)

Each group's set starts as a hash table and moves to a bitset window when its own values prove dense.
Column bounds are not needed, so it also works above joins and exchanges, and outliers stay in the table.

## Top-N

Computing a generic 64-bit prefix for each row gave 253 million rows/s. A loop over the raw values
of a 64-bit first key gives 1,880.

## Join build sides

Rows are copied once, into pages. Concatenating the pages would double the peak memory of a MERGE and limit a
string column to 2 GiB. The price is in random probes: gathering keys and payload from pages took about half
of the samples of the 2M-row hash join. Storing a single integer key in the slot would remove one of the two gathers; it was not tried.

## Huge pages

With G1, adding `-XX:+UseTransparentHugePages -XX:+AlwaysPreTouch` took the D6 shape from 12 to 21 million rows/s, A2 from
56 to 86, and the hash join from 12 to 16.

## Scheduling

A pipeline starts on the calling thread and queues a request for one more driver, which does nothing if
the work is gone by then. Yielding only between morsels cannot bound a short query's wait, because a
cold morsel or a compaction takes far longer than a millisecond. The pool therefore has slots rather than
threads: a job that blocks or is preempted passes its slot to another thread. Latency under mixed load is not measured here.

## Known limits

See [analytic-sql.md](analytic-sql.md), which also describes later changes to joins, aggregations and sorts.

## Dashboard queries on a cluster

Measured as in scan.md, "On a cluster", by switching each change on and off twice within the same
processes. Worker CPU milliseconds a query.

|Change|Query|Off|On|
|---|---|--:|--:|
|Counts and sums by dense code, added to the groups once a batch|D1|25.3, 15.6|13.9, 11.7|
||D2|36.7, 34.9|34.5, 33.1|
||A1|399, 435|427, 446|
||A2|1,141, 1,229|1,202, 1,127|
|No more drivers while the pool's queue is long|mix, 32 connections|26.7, 21.9|20.8, 19.0|
||the same, queries/s|243, 376|395, 445|
|Distinct sets merged without serializing them|D7|57, 75|87, 56|

Wrong guess: that A1 and A2 would gain most from summing by code, since scattered additions were a quarter of
A1's samples. Neither moved; A1 was reading 31 GB/s from a shared bus. The time gain of the third change is not established either.
It is kept because it removes two copies of every set from each merge. A queue limit of half the slot count performed like the full count.

D6 and D7 are furthest from their rooflines. On the busiest hub, D6's 563,000 rows become 419,000 partial groups and 265,000
final ones, so each row is hashed up to three times, and the coordinator spends another 20 to 35 ms of CPU time on an average query.
Deferring a FINAL step's input from 8,192 groups on, instead of 32,768, gained nothing (24 to 31 ms before, 27 to 34 after) and was
reverted. In D7, a third of the samples set bits in five 125 KB bitsets for each driver.
