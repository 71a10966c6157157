# Data beyond the heap

## Problem

At 91 million rows a core, a worker's columns do not fit in its heap. A cold start made reads of 150 KB on average, one for each segment of each column.
The disk cache was 16 GiB on any disk, and dropped content a day after its write, however often it was read. A scan that missed a full memory cache wrote the decoded column to disk on its own thread.

## Whole chunks

The segments of a row group are separate morsels on separate threads, so no thread owns a chunk. Sharing one buffer among them needs reference counts and a memory budget.
The disk cache already shares bytes and joins equal requests, so the first segment copies the chunk there and the others read it. This is done only while the cache has free space:
a full cache may reject the chunk, and each segment would then fetch all of it again.

One aggregate over 30.5 million rows in files of 500,000, on a new worker with 4 threads and an empty disk, on the simulated cloud store. Three alternating runs on a busy machine, with equal answers:

| | Store reads | Cache files | Disk cache, MB | Seconds |
|---|--:|--:|--:|--:|
| A request for each segment | 1,161, 1,171, 1,167 | 1,013, 1,014, 1,005 | 322, 324, 328 | 11.7, 11.7, 13.1 |
| A request for each chunk | 527, 518, 509 | 406, 403, 405 | 474, 471, 465 | 9.2, 9.6, 10.0 |

These row groups have four segments, and full ones have eight. The disk holds more afterward, probably because the background copy of whole files runs whenever no query reads the store.
The times include an uncompiled JVM. The gains of writing columns in the background, and of keeping long scans out of a full cache, were not measured.

## Expiry

Dropping the expiry was rejected. A purge evicts erased rows explicitly, but rows that a plain DELETE removed leave the store by compaction, and nothing evicts those files from every disk.
Counting the day from the last read keeps that bound, and keeps what queries use.

## Smaller pages did not help a sparse update

The guess was that pages of 2,048 rows instead of 8,192 would cut the CPU of a sparse MERGE by up to four. An UPDATE of about 1,200 scattered rows among 30 million in 365 files, on a directory, with a memory cache of 3%:

| Rows in a page | Worker CPU-ms, four warm runs | Full scan, CPU-ms | Parquet bytes |
|---|--:|--:|--:|
| 8,192 | 860, 920, 860, 930 | 1,790, 1,480, 1,790, 1,860 | 958 MB |
| 2,048 | 840, 760, 910, 700 | 1,820, 1,810, 1,600, 1,980 | 1,008 MB |

About 10% less CPU costs 5% more storage, so pages stay. The update was not profiled, and files of 82,000 rows overstate the cost for each file, so larger files could give another result.

## A scaled-down dense run says little

182 million rows on two cores has production's density, but lookups, writes and JIT compilation do not shrink with the table. From a cold start at 40 queries/s, on a machine that other work
saturated, that cluster refused most statements for five minutes. Use the full `dense` scale.

## The dense scale

Single runs of the `dense` command in [benchmarks.md](../docs/benchmarks.md#comparing-engines), at 57597e45, before materialized views and inline files. Its warm-up is 20 s, so the caches are cold at the start.

| | Dashboard p50; p99, ms | p99 of the first and the last two 10 s windows | D7 p50 | MERGE, s | Refused reads | Wrong answers |
|---|--:|--:|--:|--:|--:|--:|
| Plain | 14; 12,648 | 26,132; 500, 223 | 326 | 46 | 104 | 0 of 5,357 |
| Clustered | 15; 6,664 | 23,724; 446, 431 | 284 | 72 | 148 | 0 of 6,561 |

The host delayed the plain run. c25ce429 was stopped after 165 s with its MERGE still running, at a p50 of 56 ms and a p99 of 13,181 ms, unchecked. None of these runs was profiled.
