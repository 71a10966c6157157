# General analytic SQL

**Problem.** The operators had been timed only on generated batches, and no TPC plan had been executed.

**Method.** `bin/wharf bench-sql` at scale factor 10, with two workers of 8 threads on 16 cores, and medians of three
runs after two warm-up passes. The machine's load average was 30 to 80, and equal builds differed by up to 30% on one
query (TPC-H 18 gave 401 to 578 ms) and 5% on the geometric mean. Changes were timed in groups, not alternately, so a
gain is attributed by which operator a query uses.

## Correctness

TPC-H and TPC-DS matched DuckDB on their first execution, at scale factors 0.01 and 1. The only failures were in the
test: Spark's interval syntax, and a DuckDB statement that closes after an error.

One gap was known: a LEFT, FULL, SEMI, ANTI, MARK or SINGLE join failed with 53200 if one key's build rows exceeded
memory. The slices of such a key now share one match bit for each probe row.

## Changes

| Change | Query | Before, ms | After, ms |
|---|---|--:|--:|
| Bitmap with ranks for sparse integer join keys | TPC-H 9 | 508-605 | 284-333 |
| Large build strings are dictionary-encoded lazily, with the bitmap | TPC-H 21 | 439-493 | 290-340 |
| FINAL and SINGLE aggregations defer input to 128 partitions | TPC-H 13 | 314-413 | 207-259 |
| The same, and PARTIAL flushes groups that the input has left | TPC-H 18 | 689-752 | 401-578 |
| String loops keep their arrays in registers | `group_string_key` | 411 | 233-322 |
| | `distinct_pairs` | 769 | 469-661 |
| Window buckets are sorted once, without a merge | `latest_per_device` | 458 | 212-253 |
| Parallel merge by key range, once the sort stopped spilling | `sort_all` | 1,456-1,635 | 439-490 |
| All, with reused arrays for exchange pages | TPC-H geometric mean | 124-144 | 104-108 |

- **Bitmap index.** A filtered key column is too sparse for an array, but a hash table destroys the locality of
  clustered probes. A bit for each value, with a rank for each 64, is exact and needs no key comparison. Random 64-bit
  keys still use the hash table, which joined them three times faster than DuckDB, so it was not specialized.
- **Lazy encoding.** Encoding 1.5 million build strings took one thread longer than the probe that read each once.
- **Deferred input.** Each driver built a table of all groups, and the merge built it again. A driver now stops at
  32,768 to 131,072 groups and partitions its remaining rows, up to 128 MiB.
- **String loops.** `getStart` and `isNull` were 12% of the samples: a type check and ZGC load barriers for each row.

## What failed

- The parallel merge gained nothing at first. Eight run buffers of 64 MiB filled the operator's budget, so the sort
  spilled and took the serial merge. Sizing runs by memory alone then failed again with 16 threads (1,748 ms). Runs are now
  sized by memory and thread count.
- Wrong guess: that ZGC without huge pages was the common cost. G1 gave a TPC-H mean of 120 ms against 108.
- Exchange inputs showed 200 ns a row, so fetches now run 8 MiB ahead. On loopback the gain is within the noise (108
  against 104-108 ms). It stays because a real network has longer round trips; that is not measured.
- Sorting a percentile's rows only once, instead of also for each driver's state, changed little (507 to 468-502 ms).
  The one thread for each group dominates.

## Open

- A file is scanned by one worker. Tables of one or two files leave workers idle: one worker of 16 threads ran
  `self_join` in 212 ms, and two of 8 in 545.
- A total order is sorted on the coordinator.
- Key sets are merged and encoded by one thread on each of three hops, which is most of the coordinator's CPU time in TPC-H.
- [sql-cliffs.md](sql-cliffs.md) has the later changes.
- One group's state must fit in memory. A join that spills writes both inputs entirely.

## Window partitions larger than memory

`sum(x) OVER ()` on a large table failed with 53200, because a partition was evaluated whole. A streaming operator for each
function would have repeated all their logic. Instead the partition is spilled, and the existing evaluator runs on overlapping
chunks: the margin doubles until no frame touches it, ranks get an offset, and unbounded aggregates merge the states of the
blocks outside. The margins add at least half again to the evaluation of a spilled partition. All 39 combinations of frame unit
and bounds gave the in-memory results once; three of them run in CI. Its speed is not measured.
