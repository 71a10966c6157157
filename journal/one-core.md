# Workers with one core

## Problem

A query on 300 workers ends with its slowest task. Each one-core worker stopped for a serial full collection of 300 to 500 ms every 30 to 75 s,
and for 15 to 35 ms every 2 s, so some worker was always paused.

## Method

`mixed` ran on 30 virtual machines with one core and 4 GiB (Linux with the EEVDF scheduler, 250 ticks a second), 2 coordinators and 6 store
servers, with 600 million rows and a MERGE of 8 million. The hosts were busy: one loop took 3.5 ms at best, 7.5 ms in the median and up to 24 ms at p99.
**Each row below is one run of 100 to 130 s whose answers were not checked, and each also contains other changes to the rollup cache and the exchange.**

| Step | p50; p99, ms | p99 before; during; after the MERGE | Worker CPU before it |
|---|--:|--:|--:|
| Serial collector | 105; 2,896 | 567; 1,012; 3,412 | 50 to 75% |
| ZGC and Shenandoah, each on half of the workers; pooled decoders | 113; 1,813 | 1,070; 1,552; 2,318 | 45 to 65% |
| ZGC, a cache that holds both copies, long jobs that pause, and rollups that fetch no rows | 20; 559 | 153; 1,138; 304 | 15% |
| `StoreThrottle`, and small files in one request | 22; 355 | 181; 532; 239 | |
| Splits stolen only from stragglers; thread priorities on some workers; one worker lost | 22; 309 | 209; 482; 201 | |
| `BackgroundThreads`, and distinct values buffered from 33 groups on | 24; 176 | 165; 208; 157 | |

[Another entry](many-machines.md#30-workers) has the later runs, whose answers were checked.

## Collector

**Wrong guess:** the serial collector had been chosen because a concurrent one would take the core. Nearly all of a worker's heap is
primitive arrays, so marking is cheap, and only compaction is expensive.

| Collector | Share of the core | Safepoints above 10 ms in 110 to 130 s; longest on a typical worker |
|---|--:|--:|
| Serial | 1 to 4% | 49; 523 ms |
| **ZGC** | 1 to 3% | 7; 26 ms |
| Generational Shenandoah, regions of 8 MiB | 3 to 5% | 8; 22 ms |

These times include reaching and leaving the safepoint, for which threads queue on the one core. ZGC's work in it takes 0.1 to 0.3 ms. Shenandoah's control thread
also woke up 900 times a second until its interval was raised. In the last run of the first table, 4 of 816 safepoints on all workers took over 10 ms to reach and execute, and the longest
19 ms. So columns and exchange pages stay on the heap, and no pool of pages was built.

## What was allocated

The collector was not the main cause. More than half of a worker's CPU time, and of its 100 MB/s of allocation, decoded a page of 122,880 rows for one changed row.
The rollup cache asked for those rows, and the columns were not in memory: two copies of 14 columns take 1.16 GB by calculation, and columns could use 1.09 GB.

| Change | Effect |
|---|---|
| Timestamps are packed as whole seconds or milliseconds | 25 instead of 29 bytes a row, by calculation |
| Columns borrow the free part of the result caches | 1.31 instead of 1.10 GB cached |
| A lookup copies its PLAIN values before it decodes them | Decoding and validation had been 17% of the samples, and left the profile. Decompression remains |
| `ColumnDecoders` are pooled, and not kept by each thread | Not isolated |

Afterwards a worker allocated about 25 MB/s. Its network thread and request handlers took 4% of the core together, so messages, probes and thread hand-offs were left as they are.

## Sharing the core

The MERGE's last seconds stopped short tasks for up to 1.7 s. Warming its files sent a request for each column chunk, offset index and deletion vector.
A blocked job lends its slot, so all of them ran at once, in an S3 client that was not compiled yet, on the carrier threads whose queue RPC handlers share.
`StoreThrottle` bounds them. The next run showed idle workers stealing splits from workers of ordinary speed, and reading up to 830 MB a stage from the store: those stages took 10 to 13 s, and 5 to 6 s without.

Each third of the workers then had other thread priorities. These are D7's scan tasks during the MERGE:

| Priorities | p50; p90; p99, ms |
|---|--:|
| Equal | 36; 157; 377 |
| Compilers at nice 8 | 36; 131; 396 |
| Short jobs at nice -10 | 29; 69; 178 |

Raising a priority needs a privilege, so `BackgroundThreads` lowers the others instead: the compilers, the threads of long jobs, and platform threads that take over those jobs' store requests from the carriers.

**Failed:** lowering only the compilers (nice 10) and the collector (5). With long jobs at the normal priority, a safepoint took up to 300 ms to reach, probably waiting for
those threads. The collector keeps its priority. Compilers at nice 5 changed nothing.

## Joining and draining

Three workers joined 27. Their first exchange tasks took 200 to 250 ms, and the p99 of that 10 s was 294 ms, against 120 before. Presumably they were opening a connection to each peer in
interpreted code. Now `PeerConnector` opens those in the background, and a new worker reads no one-level exchange for 10 s. The worst window was then 168 ms, with a changed compiler warm-up too.
A drain that keeps serving until its files are copied was designed but not built, because draining three workers at once did not show in p99.

## What remains

- D7 and D6 set p99. The stage that pulls their exchange takes 30 ms in the median, and over 100 ms one time in ten, on no particular worker.
- A lookup in an adopted file still decompresses the whole page of each uncached column.
- Block filters are built on a query's path, also for a column whose spanning index has already chosen the files. That was a sixth of the pool's CPU time in the first minutes.
- 50 writers reach 134 commits/s with store latency. An UPDATE alone takes 213 ms there, which limits 50 of them to 235 a second. The rest is not profiled.

## The collector's priority

On 300 workers, a short task held its slot for 1.8 times its CPU time. Of the 27% of a core that Java used, operators had 12 points, the network thread 5, request handlers 4, the compilers 3 and the collector 2.
`system.query_history` counts only the first. The kernel and the tunnels took 16 points, and the host 12.

The collector's mean share hid its effect. Two profiled workers were in a collection for 5 and 10% of the time: a minor one of mostly 50 to 400 ms every 3 to 5 s, and a major one of 0.3 to 1.9 s every 15 to 25 s.
Meanwhile a short task got half of the core, so every wide query met many workers at half speed. Three episodes in which a task of D7 queued for over 300 ms were drawn at random, and each had a collection.

The young generation's thread now runs at nice 5, and the old one's at nice 10. The earlier attempt had failed beside long jobs of normal priority.

These are four local workers with one core and 1.4 GiB each, in 10 s at about 1.7 times their capacity. A row has the range of its workers, over the whole run.

| Collector | Workers | Allocation stalls; longest | Highest heap use | Collections by `HeapGuard` |
|---|--:|--:|--:|--:|
| Normal priority | 3 | 0 | 81 to 85% | 0 |
| Lowered | 2 | 9 and 18; 90 ms | 97 and 100% | 1 and 2 |
| **Lowered, and short jobs yield above 84% of the heap** | 3 | 0 | 85 to 92% | 2 |

So a saturated worker pays with more and longer collections.

## Replicas in a full cache

Two copies of 14 columns do not fit beside the other caches. Each replica was sent again every 31 rounds, which decoded its evicted columns and evicted others. That was 364 of 4,272 samples on two of the 300 workers,
and did not decline in two minutes. In a full cache, a copy now enters memory only if its file is scanned about every 8 s, and otherwise stays on disk. Building block filters was another 64 samples,
so in a full cache that takes 32 lookups instead of 3. In a later profile of two of 100 workers, loading replicas was 13 of 3,397 samples.

A query also waited for a cache entry that a bulk job was loading, and so for that job's turn at `StoreThrottle`. It now loads its own copy. This was found by reading, and its gain is not measured.

## Yielding to the compilers

Long jobs called `sched_yield` every 0.2 ms, for the sake of waking threads. This kernel charges the rest of the time slice for that. In a microbenchmark, a yielding thread at nice 10 got 7% of a core
beside another at nice 10 that never yields, like C2. On 100 workers, C2 took up to a quarter of the core during the MERGE. A waking thread preempts a lowered one anyway, so lowered jobs no longer yield.

In one pair of local runs, tasks of over 0.2 s held their slot for 2.5 times their CPU time instead of 3.1. The MERGE took 9.3 s instead of 12.5, and dashboard p99 during it was 73 ms instead of 48.
The second build had another change to the MERGE too.

C2 at nice 19 was rejected unbuilt: a restarted worker under a saturating load would leave it 1.5% of the core.

## JVM options that gained nothing

Four local one-core workers each had another option, in one run of `mixed` for two minutes. The figures are CPU seconds.

| Option | C2 | The whole process |
|---|--:|--:|
| Default | 29.9 | 78.0 |
| Compact object headers | 28.7 | 79.1 |
| No uncommon traps | 28.0 | 77.7 |
| C2 after 5,000 calls instead of 400 | 20.3 | 70.6 |

The last saves time only on a thread that runs at nice 10, and [slows the request path](jvm.md#lower-thresholds-for-code-that-runs-once-for-each-query), so it was not adopted.
