# The JVM: compilation, page faults and the place of the cache

## Method

`standard` scale, 2 coordinators and 2 workers on 9 vCPUs of a virtual machine whose other vCPUs were busy (load
average 20 to 100). **Each row is a single run, and no answer was checked in them**, so only large differences count.
`mixed` ran for 24 to 26 s after a short warm-up, with the MERGE in the middle.

## Compilation

After 20,000 queries, the JIT compiler still took a third of a worker's CPU time at 40 queries/s. Each first-seen branch of a
MERGE deoptimized methods that queries share, and their deeply inlined replacements took long to compile.

| options | compiler time of a worker, s | queries in two closed loops of 8 s | p99 during the MERGE, ms | MERGE, s |
|---|--:|--:|--:|--:|
| default inlining | 69 | 553, 2,718 | 561 | 7.0 |
| **`FreqInlineSize=70`, `InlineSmallCode=600`, `MaxInlineLevel=7`** | 37 | 1,349, 4,020 | 126 | 4.9 |
| the same, at a later commit | | 952, 4,030 | 346 | 5.4 |
| the same without uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | | 1,114, 3,655 | 169 | 4.9 |

Operators work on batches, and the Vector API forces its own inlining, so the limits slowed no query measurably. Without
uncommon traps, single queries were 10% slower in the geometric mean, so that option is not used.

The first execution of D1 to D7, A1 and A2 on new nodes, with cold caches:

| start-up | D1, ms | geometric mean, ms |
|---|--:|--:|
| `--warm-up 0` | 1,560 | 351 |
| 5 s of warm-up, two runs | 180, 231 | 150, 161 |
| **and lower thresholds for the Vector API kernels, and two more statements** | 134 | 125 |
| 5 s of warm-up and an AOT cache with profiles (`-XX:AOTCache`), trained on `mixed` | 86 | 102 |

So the warm-up stays. The AOT cache works with ZGC and the incubator module, but is not shipped: it is valid for one build and
needs a training run, and this one was trained on the measured queries.

## Page faults

A first touch costs about 4 µs a page here, or 1 ms for each MiB, and a large grouping allocates tens of MiB. ZGC fills the
whole heap before it collects, so a node with default options kept touching new pages for minutes.

| heap | p99 outside the MERGE, ms | during it |
|---|--:|--:|
| ZGC, `--pre-touch`, 11 GiB | 27 | 63 |
| ZGC, untouched | 63 | 731 |
| generational Shenandoah with huge pages, untouched | 68 | 95 |
| ZGC, a reserve that is touched whenever the live data grows | 54 | 321 |
| **ZGC, 40% of 22 GiB touched at start-up, and a soft limit that reuses it** | 30 | 49 |

The growing reserve was a wrong guess. Java can touch new memory only by first using up all free memory, so queries took the faults
together with the background thread, and did so just when the MERGE made the live data grow.

Shenandoah ran single queries 10% faster than ZGC, probably because of its huge pages. That is within the noise of these runs,
and its generational mode is new, so ZGC stays. G1 with an 8 ms goal paused for 15 to 65 ms while the cache filled.

## Columns on or off the heap

Commit `aff0aa6` keeps packed integers in `MemorySegment`s of automatic arenas, and the next commit reverts it. One thread
filters a 2-byte column and unpacks a 4-byte one, over 470 MB. Million rows a second, in three alternating runs:

| selected rows | heap | off the heap | off the heap, huge pages from `malloc` |
|---|--:|--:|--:|
| 2% | 1,341 to 2,397 | 1,166 to 1,663 | 1,563 to 2,339 |
| 30% | 918 to 1,073 | 1,050 to 1,626 | 1,019 to 1,195 |
| 100% | 1,229 to 1,267 | 1,121 to 2,302 | 1,345 to 1,669 |

One `mixed` run of each, while the host took half of the CPU time, gave a p50 of 44 ms on the heap and 40 off it, a p99 of 210
and 255, and a geometric mean of 33 and 34 ms for single queries. Neither side wins beyond the noise. ZGC never scans primitive
arrays, so the cache adds little to a collection. The heap stays, because one limit bounds it, and because an evicted
column outside it is freed only by a major collection, which nothing there triggers.

## Populating the heap through its file

Touching 40% of the heap was too little once the live data outgrew it. ZGC's heap is a shared-memory file, so `HeapFile` maps it a
second time and populates it with `madvise`, without using up free Java memory as the growing reserve above had to.
`MADV_COLLAPSE` also gives it huge pages. On a busy machine, allocating 2 GiB then took 0.2 s instead of 1.3, and a dependent
random read 430 ns instead of 710. Populating 3 GiB took 19 to 25 s on one thread in steps of 2 MiB, mostly to zero pages, and 6.5 s on four in steps of 64 MiB.

These are single unchecked runs of `mixed` for 24 s and `writers` for 8 s. Two clusters ran at a time on separate cores of an idle machine, each with its driver.

| 8 vCPUs, 200 million rows, 3 workers of 7 GiB, default options | p99, ms | during the MERGE | MERGE, s |
|---|--:|--:|--:|
| `11d07ce` | 229 | 341 | 8.6 |
| `a5f108e`, which has other changes too | 75 | 74 | 5.2 |

| 16 vCPUs, 100 million rows, 2 workers of 8 GiB | p99, ms | during the MERGE | `writers`, commits/s |
|---|--:|--:|--:|
| `11d07ce`, `--pre-touch` | 20 | 29 | 1,361 |
| `11d07ce`, default options | 21 | 33 | 1,325 |
| **ZGC with `HeapFile`** | 21 | 27 | 957 |
| the same with compact object headers | 20 | 18 | 773 |
| generational Shenandoah, `--pre-touch` | 20 | 32 | 728 |
| G1 with a 10 ms goal, `--pre-touch` | 23 | 34 | 973 |

No collector won, so ZGC stays. Huge pages did not speed up single queries measurably, which was a wrong guess.

`writers` is slower than at `11d07ce` with every collector, and by 17% in a profiled pair of 15 s. No added cost exceeds 3% of
a coordinator's samples: compilation, checking the warehouse id around each write, directory syncs, optimizer passes and `DeletionVector.addMarkers`.
In a MERGE, every probe thread measured the build side's strings. Doing so once took it from 21% of a worker's samples, on a busy machine, to 0.4%.

## Lower thresholds for code that runs once for each query

In the first minute of `bench-bi`, a query that reads almost nothing took 9 to 12 ms, and about 5 after 24,000 queries. The first guess was that the compilers
took the queries' cores. But C2 used only 12 of 320 core-seconds, and putting all nodes in one session with their compilers at nice 15 changed nothing
(p99 38.8 against 36.9 ms, and 49.8 against 48.9). The cause was the opposite: a method that runs once for each query stays in C1's profiling code for 5,000 calls, which is four minutes at 20 queries/s.

Each run had 8 vCPUs of a quiet 32-vCPU machine, beside three other runs, and a new default cluster. The CPU times are those of 40 s, in two of the runs.

| Calls until C1, and until C2 | Workload | p50, ms | p99, ms | Coordinators' virtual threads, s | C2 on all nodes, s |
|---|---|--:|--:|--:|--:|
| 200 and 5,000 | `observability` | 9.1, 8.2, 9.6 | 29.0, 26.2, 30.7 | 11, 10 | 10, 10 |
| **60 and 400** | | 6.5, 6.0, 7.5 | 23.9, 24.7, 24.3 | 8, 8 | 12, 11 |
| 200 and 5,000 | `retail` | 10.2, 10.8, 9.9 | 45.1, 43.3, 38.7 | 13, 13 | 12, 11 |
| **60 and 400** | | 6.8, 7.9, 7.1 | 33.9, 39.8, 32.2 | 8, 10 | 12, 13 |

With `--threads 4` too, one run each had a p99 of 21.8 and 36.6 ms, so limiting the drivers of workers that share a machine was not built.
Not measured: nodes with one core, where the extra compilation competes with queries, and the peak speed of code that is compiled from shorter profiles.
