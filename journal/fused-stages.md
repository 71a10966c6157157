# One task for a short query

## Problem

A [prototype](short-query-cost.md#one-process-for-a-short-query) that ran whole plans on the coordinator cut medians by 24% to 58%. This timeline is the
median of 216 sparse queries (`error_ratio` of `bench-bi`, two scan tasks), in microseconds, on a busy machine. The second column is after 24,000 more of them.

| Step | After 2,000 queries | Fully compiled |
|---|--:|--:|
| Receiving and parsing | 340 | 240 |
| Read barrier | 380 | 340 |
| Binding for Parse, and again for Execute | 530 | 420 |
| Admission and planning | 450 | 380 |
| Matching views, listing files | 310 | 250 |
| Encoding and sending the tasks | 550 | 460 |
| Decoding them, and running the slower one | 1,720 | 820 |
| Its reply | 500 | 450 |
| The coordinator's stage | 650 | 440 |
| Counting the query for views, and sending rows | 420 | 310 |

No step dominates. Even compiled, the coordinator used 5.1 CPU-ms for a sparse query, and 2.7 in a closed loop: its code runs once, from cold CPU caches.

## Options

| Option | Result |
|---|---|
| Run scans on the coordinator | Not built. Its cache is small, and it would limit the cluster's throughput |
| One worker instead of three, on the same 8 cores | One quiet run: p50 10.1 against 9.2 ms and p99 41 against 31 for `observability`; 14.7 against 15.5 and 67 against 63 for `retail`. **The guess that processes are the cost was wrong** |
| Give each small table two home workers, which run whole plans | Not built, because of that result. It would also need a second kind of ownership for warming, hedges and eviction |
| Start a stage before its producers end | Not built. A final aggregation needs all input anyway, and a fetch of 6 MB was about 2.5 ms of a 36 ms query |
| **Fuse a stage of one task with its consumers** | Chosen. It needs no new copy of large files, so it is the same on 3 and on 300 workers |

`StageFuser` decides when a stage's input is known: its pruned files, or the bytes of its exchanges. Recent INSERTs leave small files on every worker, so few scans have one task
by themselves. The worker with the largest share therefore takes over the others' files if they are inline, small and local, or warm in its own cache.
Clusters of under four workers have no second copies, so there a scan of two large files usually stays divided.

The first version ran a plan again, unfused, if its result exceeded one reply, so that a lost worker could not interrupt it. That doubled the work of large
aggregations, and [spooling](spooled-results.md) replaced it. A review found that shares planned before fusion could outlive a rerun of their key sets.
Automatic views are chosen by the size of a query's partial groups, which a fused task therefore reports.

## Result

**On the default cluster of three workers, fusion has no measurable gain.** These runs of `bench-bi` had 8 quiet vCPUs, and the JVM's default compile thresholds.

| Workload | Fused: p50; p99, ms | With `FUSED_STAGES` off |
|---|--:|--:|
| `observability` | 9.1, 8.2, 9.6; 29.0, 26.2, 30.7 | 9.3, 10.8; 27.0, 32.4 |
| `retail` | 10.2, 10.8, 9.9; 45.1, 43.3, 38.7 | 10.1, 10.1; 39.0, 39.6 |

The queries that set p99 scan 5 to 6 million rows, so their scans are never fused. How many of the others were was not counted. The path is on for larger clusters, which have second copies
and spread small files over more workers, but it was not measured there. If it gains nothing there either, it should be removed. [Lower compile thresholds](jvm.md#lower-thresholds-for-code-that-runs-once-for-each-query) did lower the fixed cost.

The DuckDB runs beside these were discarded: under `taskset` it started 32 threads on its 8 cores. Their p99 was 57 to 62 and 136 to 156 ms.

A partial step for percentiles of time buckets took the operators of the widest such query from 45 to 37 CPU-ms, in one noisy run with no lower latency.

## No cache of bound plans

Parsing, binding and planning were 11% of the coordinator's samples for queries that views answer, and 15% for the `bench-bi` dashboards. Most of it is the optimizer,
which needs the literals' values and the snapshot's statistics. Reusing only the binding of a Parse for its Execute would save 2%, and would have to repeat the
binder's privilege checks and its records for the history. Neither was built.

## Removal

Fusion gained nothing on four workers with second copies either, so it was removed, with `SINGLE_WORKER_SCAN`. Commit 6d0ea0e8 has the code.
Two clusters on the simulated cloud store ran `bench-bi observability` with 5 million rows in turn, for 15 s each, after one untimed run. They shared 8 vCPUs of a busy machine, and the answers were not checked.

| ms | Fused | With `FUSED_STAGES` off |
|---|--:|--:|
| p50 | 8.4, 7.9, 7.5 | 7.3, 7.5, 7.5 |
| p99 | 25.5, 28.8, 25.7 | 26.5, 25.5, 22.9 |

None of the nine queries had a lower median with fusion in all three pairs. The fused queries were not counted, and no run had a network delay between the nodes.
