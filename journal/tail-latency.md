# The latency tail

## Problem

The [baseline](baseline.md) had a dashboard p50 of 12 ms and a p99 of 204 ms. Its slow seconds came in bursts: in the
first minute, and whenever something new ran, such as an analyst's query or the MERGE. Steady seconds stayed under 50 ms.

All runs are `mixed` at `standard` scale, with 2 coordinators and 2 workers on 16 cores of a virtual machine. They are
short, so the MERGE covers a sixth to a quarter of a 24 s run instead of 1% of the full one, and their p99 is its p99.

## Collectors

| collector | runs | p50, ms | p99 outside the MERGE | p99 during it | MERGE, s |
|---|---|--:|--:|--:|--:|
| G1, 10 ms pause goal | one of 50 s, loaded machine | 15.4 | 109 | 145 | 4.6 |
| ZGC, a minor collection every second | three of 24 s, idle machine | 12.3 to 13.7 | 44 to 49 | 580 to 822 | 6.1 to 6.5 |
| generational Shenandoah | three, alternating with ZGC | 10.4 to 12.3 | 61 to 78 | 172 to 581 | 6.0 to 6.6 |
| **ZGC, heap touched at start-up** | one of 24 s, 12 other cores busy | 9.6 | 30 | 108 | 4.2 |

- **G1** paused workers for 10 to 200 ms. Newly cached columns and a MERGE's buffers survive, and are copied in the pause.
- **Shenandoah** was tried because its heap gets huge pages, while ZGC's shared memory gets none on this kernel. It was
  better than untouched ZGC during the MERGE, and worse outside it, where D7's median was 48 to 54 ms against 31 to 35.
  It was not tried with a touched heap. To select it, replace `-XX:+UseZGC` in `bin/lib/node-jvm.options` by
  `-XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational`.
- **A timed minor collection was a wrong guess.** It was meant to keep the heap small, so that pages would be reused
  instead of faulted in. Workers still reached 14 of their 16 GiB, and 4.5% of a coordinator's samples were in the method
  entry barriers that each collection re-arms. It is removed.

The collector's own pauses were not the cause with ZGC: its log had no allocation stall. A profile during the MERGE had
the kernel's page allocation and its locks as the top three entries (13% of the samples), and minor collections that
took 50 ms before took 2 s. Touching the heap removed those entries. The last row also had a longer warm-up (15 s against
10) and no timed collection, so the gain of touching is not isolated; the run just before it on the same machine, without
these three changes, had reached a p99 of 3.8 s.

`--pre-touch` is off by default because it took 46 s for 40 GiB, which a demo or a test should not pay. [jvm.md](jvm.md) has the default
that followed, and the warm-up's gain.

## Compilation

Compiler threads used 21 to 31% of a node's CPU time a minute after its start. At 40 queries/s the request path needs
minutes to reach C2, and the Vector API kernels allocate on every operation until they do.

- The benchmark's warm-up now starts with a closed loop, for every engine, as the peers' first measurements did.
- A node runs 5 s of statements on synthetic data at start-up. With four nodes starting together on 16 cores, that is only
  30 to 75 statements each, so it compiles the inner loops and little else. Its gain by itself is not measured.
- A node's first MERGE is still cold: a quarter of a worker's samples during it are in the compiler.

## Against the baseline

Three alternating runs of 90 s on an idle machine, with one driver. Only `e95d0ae` had `--pre-touch`, so this is the gain
of all changes together, the result cache included.

| commit | dashboard p99, ms | p50, ms | MERGE, s |
|---|--:|--:|--:|
| `baseline` | 1,653, 173, 237 | 11.1, 9.9, 12.1 | 7.8, 7.0, 7.5 |
| `e95d0ae` | 35, 44, 42 | 6.8, 7.4, 6.8 | 4.4, 5.2, 4.3 |

## The second round

These are single runs on 9 vCPUs of a busy machine, as [jvm.md](jvm.md) describes. That entry has the JVM's share of the gain.

### Fixed cost

A trace of context switches showed a point lookup as 28 thread hand-offs. Waking an idle vCPU takes about 0.1 ms, and all code
then runs with cold CPU caches: binding, planning and encoding took 1 ms, and decoding a task 0.5 ms.

- The proof of freshness and small task replies are handled on network threads: 4 hand-offs for a proof instead of 7.
- A Parse and the Execute that arrived with it share one proof. The test is the message count at the time of the request, not a clock.
- The result buffer uses a lock, because a monitor wakes a virtual thread through one more platform thread.

Together they took D5 from 6.3 ms to between 4.3 and 5.5; they were not measured apart. Workers also keep the decoded statistics of
the files that they scan, which were about 0.5 ms of a task in a profile; that change was not timed. Running the proof beside binding would save about 0.4 ms
more, and was not built: it adds a second path to P1 for 2% of the p99.

### Queries beside a MERGE

| 20 busy threads in another Unix session, on 10 cores | longest wake-up of 300, ms |
|---|--:|
| normal priority | 4.1 |
| `nice 19` | 4.6 |
| `SCHED_IDLE` | 0.25 |
| **`sched_yield` every 0.2 ms** | 0.49 |

`nice` does nothing between processes that the kernel groups by session. `SCHED_IDLE` was rejected unbuilt: new threads inherit it, and any
other busy process would starve a MERGE and delay safepoints.

Yielding was not enough. Queries that needed the pool waited for up to 420 ms, while those that ran on their request's thread
did not: every slot was held by a long job between two checkpoints. So short and long tasks now have separate slots,
and long ones get half of the cores while short statements arrive. With the parallel cache updates below, and a longer warm-up, the p99 during the MERGE fell from 346 to 63 ms,
and its p50 from 19 to 14. The MERGE took 5.0 s instead of 5.4. It takes two statements that end beside long jobs to restrict them:
a recent rate of short tasks would also have slowed one client's next long query.

Single queries on old days still took 300 to 850 ms near the end of a MERGE. Reading the scheduler showed a likely cause: a
preempted or unblocked job queued behind hundreds of new ones, so the limit on suspended threads was reached and preemption stopped, and a
query that needed a column which such a job was loading waited with it. These jobs now resume first. In the one run since,
the slowest query during the MERGE took 193 ms, but the host took 46% of the CPU time, so the gain is not established.

### The result cache

- After a MERGE, each entry's first use subtracts a tenth of its file. One thread did so for 32 files in turn. Morsels are now weighted by
  the deleted rows, and dense positions are copied by word: the p90 of D2 and D3 fell from 30 to 15 ms.
- A repeated `count(DISTINCT)` serialized its sets for every morsel before its entries were rejected, which took 46% of a worker's
  samples in a closed loop. A build now ends at the first large state, and its morsels go to the uncached step.

### Grouping

| ms | before | after |
|---|--:|--:|
| D6 alone, median | 11.3 | 7.0 to 9.4 |
| D6 in `mixed`, p90 (the largest hubs) | 31 to 37 | 20 to 24 |
| D7 alone, median | 18.3 | 11.1 to 13.1 |
| D7 in `mixed`, p90 | 34 to 44 | 16 to 20 |

These include the fixed cost above.

- For the largest hub, D6's partial step reduced 576,000 rows to 420,000, and spent its time in newly allocated tables. Such rows now
  pass through, for as many rows as the first batch suggests there are groups. The final step allocated buffers for each of 128
  partitions of each thread, and now reuses one table.
- D7's sets took 10 to 13 ns a row in the cluster, and 2.6 in a microbenchmark whose sets fitted the L2 cache. Giving each set its
  window early, the first guess, left 10. With larger sets the microbenchmark showed the cause: 4.7 ns if a store's address depends on
  other loads, and 1.25 with precomputed indexes into one array.
- Compressing a vector of row indexes takes 0.10 ns a row at 40% density, against 0.53 for finding each bit. With AVX2 it gains only above 15%, so it is
  used with AVX-512 only. Compressing the values instead of gathering them gained nothing consistently.
- D7's 1.3 MB of sets arrived in the replies, and were sent to the workers again. They now stay on the coordinator.

## What remains

- About 4 ms of each query on this machine are hand-offs and cold code. No part exceeds a quarter of it.
- D6 for the largest hub sends 4 MB to the coordinator, which takes 3 of its 15 ms.
- A MERGE's new files mix old ids with new ones, so a lookup by id opens half of them: 275 files instead of 1.

## An early capacity search, unchecked

One search with 10 s steps and the writes running gave a p99 of 25 ms at 400 queries/s, 47 ms at 800, 127 ms at 1,000 and
2.4 s at 1,100. The confirming step at 1,000 failed, because the MERGE did not commit in the 5 s that were left of it. The
machine then ran out of memory while the oracle worked, so none of these answers was checked. A `debris` run ended the same way.

## Three runs at `7475313`, with `--pre-touch`

![The slowest query of each second, in three runs of each engine](tail-latency.png)
