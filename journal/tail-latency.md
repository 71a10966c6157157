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

`--pre-touch` is off by default because it took 46 s for 40 GiB, which a demo or a test should not pay.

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

## What remains

- A point lookup takes 7 ms at 40 queries/s, against 50 µs for its scan. Kernel thread switches are the top entries of the
  coordinator's profile. A statement that is not yet prepared on its connection also proves freshness twice, at Parse and
  at Execute.
- During the MERGE, workers spend 17% of their time in zstd, and 17% in the join's probe, mostly gathering the source's
  string columns.
- With 50 writers, a coordinator spends 10% of its time encoding tasks, nearly half of it on inline deleted sets, which are
  sent whole after each change. Workers spend 20% warming the outputs of compactions.

## Capacity, unchecked

One search with 10 s steps and the writes running gave a p99 of 25 ms at 400 queries/s, 47 ms at 800, 127 ms at 1,000 and
2.4 s at 1,100. The confirming step at 1,000 failed, because the MERGE did not commit in the 5 s that were left of it. The
machine then ran out of memory while the oracle worked, so none of these answers was checked. A `debris` run ended the same way.
