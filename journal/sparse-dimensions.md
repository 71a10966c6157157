# Joins with a large dimension whose keys are sparse

**Problem.** A2 joins half a year of shipments to `customers`, and groups by one of 6 segments. [Packed tables](few-bytes.md#large-dimensions-a2) needed dense keys, but real ids are sparse:
30 million customers have ids up to 10 billion. On 100 workers A2 took 683 CPU seconds, half of all accounted time. On 300 it shuffled 54 GB for 37 s of each minute.

It looked as if the 100 workers lost a kept join table between statements. They never had one: 10 million rows at 96 estimated bytes exceed the 129 MB that a table may take.
By the planner's rules the dimension was then broadcast, or shuffled for a shorter window, and a table that is built from an exchange is not cached.

## The limit

A worker probes 10 to 20 million rows. With Zipf 0.8 over 30 million keys most probes miss the processor's caches, so the limit is one overlapped miss for each row.
A bare loop of independent loads from 94 MB took 12 to 17 ns for each on the shared test machine, whose heaps had no huge pages. With about 7 ns to scan and aggregate a row, 20 million rows need 0.4 s.
An exact table needs at least 12.4 bits for each key, or 47 MB.

## Options

| Option | Outcome |
|---|---|
| Aggregate below the join, or narrow the shuffled rows | Not built. A worker's rows have millions of distinct keys, and narrower rows could save only a small factor |
| Sorted keys under a directory of ranges | Not built. It takes about 65 MB, but has two dependent misses, a search where keys cluster, and needs a sort or a second scan |
| A perfect hash | Not built. It needs all keys before the first insertion, and must still store enough of a key to reject absent ones |
| Build parts on all workers, and copy them | Not built. Every worker would receive 60 to 94 MB instead of 72 to 85 MB of Parquet. It saves the decoding, once for each version, and needs a protocol for cached state |
| **Levels of one-word buckets that hold the rest of a permuted key and the payload's id** | 94 MB, built in one pass in any order. A probe reads about 1.14 words |

The table is one array for each level, so the collector has nothing to trace. Its ids address the distinct payloads, like those of the dense table, so the probe operator and the cache of files' aggregates did not change.

**The planner samples.** A dense range suggests unique keys, but a sparse one says nothing, and adopted strings have no distinct count. A table that cannot be packed is built and spilled by every worker,
so the coordinator first reads 32,768 rows. `EXPLAIN` of A2 takes 20 ms with them cached, and 0.4 s the first time.

**A filter on the dimension becomes the join's condition.** Otherwise `segment = 'X'` sends 5 million keys to every worker and shuffles a sixth of the facts, for each constant anew.
That widens the read set, so serializable transactions and writes keep their plans.

## Measurements

One worker on one core with a heap of 2.8 GB had 20 million facts and 30 million customers in a directory. Other work kept the machine's load at 20 to 45. These are CPU seconds of the worker's process, from one to four runs each.
Two size conditions of the planner were overridden, because one worker's share alone is smaller than the dimension.

| A2 | CPU seconds |
|---|--:|
| The first run on a new node, with compilation | 4.2 to 4.5 |
| After a change of the dimension, which is packed again | 1.6 to 1.9 |
| With the table kept, without the result cache | 0.66 to 0.71 |
| The same with a new constant in `segment = ...` | 0.68 |
| With the files' aggregates cached | 0.02 to 0.07 |
| The same, after 2% of the rows of every file were deleted | 0.26 |

Those aggregates first served only the fourth run: the first had no join table to name, and the second only counted a use. The run that packs a large table now stores them, which raised it from 1.6-1.9 to 2.5 s in one run at another load.
Such a run releases no splits to idle workers.

On 100 real workers with 10 million customers, before that change, the first A2 took 182 CPU seconds and 12.7 s, and read 2.7 GB from the store. The second took 59 CPU seconds, but 10.9 s on workers that were overloaded after the MERGE.
Each figure is from one run.

Before, each of the 300 workers spent 2.4 s of operator time on one shuffle, and sent and received 180 MB.

| The index alone, ns for each row | Insert | Probe |
|---|--:|--:|
| The match is found by counting trailing zeros | 49 to 50 | 29 to 31 |
| **It is folded by a multiplication, in a loop of its own** | 40 to 41 | 26 to 27 |
| The same, inserting 250 rows at a time instead of 2,000 | 37 to 38 | |

Wrong guess: 11 ns for a probe, from 16 misses in flight. The loads alone take 15. The smaller batches gained less than the noise, and were not kept.

## What analysts' scans evict

A1 read 2.7 MB from the store on all 300 workers together, and took 65 ms on each, so its columns were cached there, and it evicted little. The dimension's columns would add about 150 MB to every worker's full cache.
A replicated scan of over 2 million rows now admits them as a MERGE admits its join key: at once only while the cache is half empty. That rule's gain was not measured.

## Limits

- Every worker reads the whole dimension from the store once, one file after another, and one thread packs it. Any change of the dimension repeats the packing.
- A worker whose task is hedged before its table is complete starts again with the next query.
- A repeated key or a late growth of the payloads that the sample lacks makes every worker build an ordinary table, in each statement.
- A table must fit into a tenth of the cache. At 4 GiB that is about 40 million such keys, and at production's 10 billion customers the join shuffles, or needs [buckets](buckets.md).
- Only queries are planned this way, and not `INSERT ... SELECT` or a change.
