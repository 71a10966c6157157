# Moving fewer bytes

On 300 one-core workers a node carries about 30 MB/s, so a byte costs about 33 ns on each side: as much as scanning
several rows. A2 shuffled billions of rows for 38 s, and the shuffles of D6 and D7 set the dashboards' p99.

Every figure below is from one shared machine with a load average of 20 to 200. Byte and row counts are exact. Times are
CPU times, and differences under 30% are noise. None of this was measured on 300 workers when it was written.

## Large dimensions (A2)

| Option | Outcome |
|---|---|
| Replicate into the existing join table | It reserves over 50 bytes a row, 1.5 GB for 30 million. Not tried |
| Aggregate below the join | Not built. A worker's 10 million rows draw on 30 million keys, so millions of groups would still move from each. It pays when each key has many rows on each worker, and then the dimension is usually small enough to replicate |
| **Keep each distinct payload once, and an array of codes by key** | 15,000,008 bytes for 30 million keys and 6 labels. Inserting them takes 0.28 to 0.38 s, without the scan, and a Zipf probe 16 to 32 ns |

The codes are ordinary row ids into one page, so the probe operator and the per-file result cache did not change. The table has
its own cache: the result cache admits by frequency, and we expected it to refuse a large entry that is used once a minute.
Tasks on one worker share a build, and workers start at different files. Every worker still reads the whole dimension from
the store once. Building slices and exchanging them would avoid that, at the price of a protocol for cached state.

## The largest groups (D6)

TPUT's second round asks each task for its groups above the threshold divided by the task count. That count is unknown here,
because hedges and stolen splits divide tasks at run time. So there are two rounds, and the first carries its own proof. A
task reports its K largest groups, and a range that holds all its other groups and 0. These summaries add, in any grouping,
so relays merge them. If the n-th lower bound exceeds the summed upper bound of the unlisted keys, the listed keys whose
upper bound reaches it are the only candidates. Otherwise the second scan keeps every row, and is the old plan.

The table gives the 20th lower bound over the bound of the unlisted keys, which must exceed 1. It is simulated for D6 with
230 tasks, without the relays' truncation, which lowers it somewhat.

| Rank of the hub | Rows | K = 128 | 256 | 512 | 1,024 |
|--:|--:|--:|--:|--:|--:|
| 1 | 16,900,000 | 4.04 | 6.53 | 9.94 | 14.31 |
| 8 | 2,100,000 | 1.78 | 1.94 | 2.25 | 2.74 |
| 16 | 1,060,000 | 0.73 | 0.91 | 1.15 | 1.63 |
| 30 | 560,000 | 0.34 | 0.47 | 0.74 | 1.38 |
| 50 | 340,000 | 0.19 | 0.31 | 0.57 | 1.66 |

The first guess, 256, fails from about the 16th hub on, which is half of the queries. With 1,024 and bounds as floats, a task
sends about 13 KB. On 39 tasks with 423,469 partial groups, 39,776 summary rows and then 161 partial groups moved.

Key sets were the obvious way to pass the candidates, and are wrong: a scan may skip a key filter for some rows, which
would leave a group with a part of its sum, and a key set never holds NULL. Two MARK joins on broadcast rows are exact.
The planner cannot tell a rare hub from a frequent one, so a rare hub pays for a round that it does not need.

## Distinct integers (D7)

One task's 190,000 and 500,000 Zipf values in 2,290 groups (5 groups and their ranges), for each input value. The time
columns give the range of three alternating runs at both sizes.

| Version | Bytes | Add, ns | Serialize, ns | Merge, ns |
|---|---|---|---|---|
| Unsorted 16-bit lists | 2.46, 2.17 | 17 to 22 | 2 to 4 | 2 to 3 |
| Rice-coded gaps (two runs, at a higher load) | 1.47, 1.16 | 24 to 34, against 20 to 40 | 15 to 19 | 6 to 7 |
| **The same, with rows sorted by group in runs of 65,536** | 1.47, 1.16 | 8 to 10 | 12 to 14 | 6 to 7 |

So the bytes fell by 40 to 47%, the producer's time is unchanged, and the consumer's rose by 3 ns a value. Sparse sets
have an entropy of about 11 bits a value, so no encoding gains much more. Only caching the table by the key's hash would.

Every consumer fetches from every producer. With a fetch as costly as 8 KiB, the time is least at sqrt(bytes / 8 KiB)
consumers, about 100 for D7, against the earlier 36. The fetches load the whole cluster, so each must carry 4 KiB, which
gives 60 to 120. Both constants come from this model and not from a run.

## Other aggregates

CPU seconds of all nodes for 10 million rows on 2 workers, as the range of three runs.

| Query | Before | Rows repeated for each argument | **A copy of the input for each** |
|---|---|---|---|
| `count(DISTINCT text)` of 60 values and a sum, 200 groups | 0.6 to 1.0 | 1.1 | 0.2 |
| Three distinct counts and a sum, 3 groups | 3.0 to 4.4 | 23 to 24 | 3.1 to 4.0 |
| 200,000 strings in a cycle, and `count(*)` | 1.0 to 2.2 | 1.4 to 1.7 | 2.0 to 3.6 |
| The same in random order | 2.1 to 2.8 | | 1.2 to 1.8 |

Repeating rows (commit 8c7abe38) scans once, but groups by all arguments together, and was a wrong guess. The cycle is
slower than before, and as slow as that distinct count alone always was. Presumably the partial step sees no repeat in its sample.

`approx_count_distinct` allocated, sent and merged 4 KiB for every group. With up to 256 hashes kept as they are, and sketches
weighed as 100 groups when choosing to gather, 40,000 groups of 300,000 rows took 0.4 to 0.8 s instead of 13 to 18 s.

## Few groups of unknown number (D2, D3)

Adopted strings have no distinct counts, so the planner must repartition, and each task wrote a page of a few rows for each
of 32 or more buckets. Gathering on a guess, or on the history of the plan's shape, would send a huge aggregation to one task
when wrong. Instead a small output stays one bucket, which relays merge, and the coordinator divides it only if the
stage gets several consumers. The gain was not timed.
