# A cold worker at production density

## Problem

At the `dense` scale, dashboard p99 was 12.6 s, and nobody had [profiled it](data-beyond-the-heap.md#the-dense-scale). A quarter of that scale reproduced it: 182.5 million rows,
one worker on 2 cores with a heap of 7 GiB and an empty disk, 10 queries/s and half of the writes. The worker made 28,000 requests of 300 KB on average, and after 100 s it still missed.

The background copy of whole files waited while any query read the store. Under load that was always, so the misses kept the copy from ending them.
A request cost 0.7 ms of CPU time in the SDK, and over 2 ms before it was compiled. Key indexes were the most frequently probed entries of the memory cache, so they could displace columns.

## Roofline

These are estimates for 730 million rows on 8 cores.

| Work | Bytes | Floor |
|---|--:|--:|
| Copying the files and key indexes to disk | 25 GB | About 25 CPU-s, or 17 s at 1.5 GB/s |
| Decoding the ten columns of the dashboards and views | 7.3 billion values | About 22 CPU-s |
| The columns of D6, D7, A1 and A2 in memory | 13 GB, as much as both caches | |
| D7, on 28 million rows | 310 MB | 120 CPU-ms at 4.2 ns a row, or 15 ms |

So the files must be on disk, and old days are decoded again. D7 is 5% of the queries, so its slowest fifth sets the p99.

## Changes

All runs in this section are single ones at a quarter of the scale, on reserved cores of a busy machine, with no wrong answer. Most omitted the final read of the table.

| Change | Dashboard p99, ms | MERGE, s |
|---|--:|--:|
| Before; the coordinator shared the worker's cores | 3,131 | 47 |
| Unpaced copies while queries miss, one request for a file's tail, bodies read without copies, and an eighth of the memory for key indexes | 248 | 9 |
| Also the parallel merge of distinct sets | 202 | 10 |

The four parts of the second row were not measured separately, and that run also had the coordinator on other cores. The next table has the clustered layout, and a disk cache of 6 GiB for its 8 GB.

| Change | Dashboard p99, ms | Store reads in 100 s | MERGE, s |
|---|--:|--:|--:|
| The build of the last row above | 2,396 | 28,300 | 66 |
| Copies up to three quarters of the disk, packed columns only in its first half, and slices admitted like their segments | 2,548 | 23,700 | 28 |
| Also no throttling of the requests of medium queries | 1,572 | 23,800 | 35 |

A disk that is smaller than the files therefore still costs seconds. With 12 GiB, the last build had a p99 of 158 ms on the plain layout, with the final read and 1,325 checked answers,
and of 436 ms on the clustered one. After the MERGE they had 99 and 69 ms, so the first 10 s set those figures. That build was not run at the full scale.

**Distinct sets.** One thread merged, deduplicated and serialized the sets of all others, so D7 used 1.7 of 4 cores. Merging them by partitions of the groups took it from 45 to 37 ms
on 7 million rows, for 76 and 86 CPU-ms. Those were single runs under different loads.

**Overload.** After a COPY on 30 machines, a one-core store server was overloaded, probably by the unpaced copies. They now pause after slow requests, which was not tried on such a store.

## What failed

| Attempt | Result |
|---|---|
| A branch-free hash table in place of the bitset that proves values unique | No gain. It and two other variants took at least 4 ns a value in a microbenchmark |
| Later compaction of sparse sets, and key ranges of twice the rows | 56 CPU-ms before and after on the clustered layout; 78 and 75 on the plain one |
| Cutting slices by binary search instead of a range filter | Kept, but its gain is within the noise |
| **Wrong guess:** that decoding or garbage collection sets the p99 | At the full scale they took 9% and 4% of a worker's samples |

A memory-mapped tier and one memory manager were not built. Loading packed columns from disk took under 1% of the samples, so mapping them would gain little until the disk has room for them.
Ids of 34 bits take 8 bytes in memory; 5 would free about 2 GB.

## The full scale

Dashboard p99 was 507 ms on the plain layout and 2,277 ms on the clustered one, with MERGEs of 16 and 65 s; [later runs](final-measurements.md#production-density) were faster. These results precede the last two rows of the second table, which respond to them:

- The disk had 32 GB free for two workers, so their caches held 21 GB in the plain run and 14 GB in the clustered one.
- The clustered run made 300,000 requests. Each slice of a key range counted as a sparse read, and fetched its own pages. Compaction also ran, and the store grew to 37 GB.
- In the plain run, A2's probe took 14% of a worker's samples, and removing D7's repetitions 9%.

## The sparse MERGE

At a quarter of the scale, with the files on disk, a MERGE of 7,300 rows took 4.2 CPU-s by id in its third run, of which 40% were the JIT compilers, and 12 CPU-s by `tracking_number`.
Zstandard led both profiles. The second also wrote its decoded join column to disk, which was 13% of its samples. Such a column is now cached only when it recurs; that gain was not measured.
Four times these figures miss the targets of 9 and 25 CPU-s.
