# The soaks

**In [the last soak](#with-ddl-erasures-and-purges), the live heaps and the commit latency leveled off, but the time of a purge did not.** The earlier ones follow in order.

## Method

`bench mixed --rows 40000000 --duration 3600 --write-multiplier 12.5 --ingest-rate 1 --record DIR` at commit 7d6bef4: 51 commits
a second, ten times the usual number. Ingest kept its usual rate, because ten times that would put 36 million rows into the
day that half of all reads use. Two coordinators (1.5 GiB), two workers (4 GiB) and the driver shared four vCPUs of a machine
whose other cores were overloaded. `system.nodes` and `system.tables` were sampled every 30 s.

## Results

No statement failed, no node exited, and none of 331,107 answers was wrong.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|--:|--:|--:|--:|--:|--:|
| Median of each second's dashboard p50, ms, for each 5 minutes | 7.4, 7.6 | 7.2, 16 | 40, 49 | 29, 33 | 33, 16 | 17, 19 |
| Least heap after a collection, MB: a worker | | 2,512 | 2,569 | 2,646 | 2,562 | 2,634 |
| One coordinator | | 578 | 738 | 748 | 746 | 813 |
| The other | | 807 | 985 | 1,128 | 1,178 | 1,216 |

- **The file count was flat** at 815 to 950, with one sample of 1,166 while the large files were being rewritten. So were file descriptors and threads.
- **Workers' heaps were flat** once their caches were full, after about 15 minutes.
- **Coordinators' heaps were not.** The suspect is `CommitLog`'s 64 replay starts, one for each 4 MiB of log, each of which pins
  its own version of the inline deleted sets. They are bounded in number but not in bytes, and the run wrote 190 MB of log. No heap dump was taken.
- **Latency was not flat.** It rose in the 17th minute. Three causes coincide, and the run cannot separate them: the host began to take
  CPU time from the machine (23% of these vCPUs at the end), the workers' caches had just filled, and a coordinator's heap was two thirds full.
- The store grew to 14 GB for a table of about 1 GB, since history is kept for 7 days.

## A second run, with a heap dump

The same command and heaps ran at commit c2cd8b89, on six cores of an overloaded machine. Latency again rose from the 17th minute, and the committer began to fail its own
tasks for lack of memory, so the run was stopped after 27 minutes and no answer was checked. Of the 665 MiB that were live, position maps took 114, the log's history 113, the rollup cache about 130,
the column cache 87 and idempotency keys 33. Only [the position maps](bugs/position-maps-fill-heap.md) had a limit that ignored the heap's size, besides the log's history, which now follows it too.

## Runs with bounded position maps

The command and heaps were the same, on 8 cores that other work shared. A run at 02374c69 lasted the hour with a dashboard p99 of 42 ms and a commit p99 of 114 ms, but its oracle had too little heap, so no answer was checked.

The run at 3ee46aa6 **failed**: two UPDATEs got 53200 in the 57th minute, when the committer's heap was nearly full. None of 331,073 answers was wrong. The oracle took 11 minutes with a heap of 24 GiB.
Until the 55th minute, dashboard p99 was 61 ms and commit p99 270 ms; over the hour, they were 143 ms and 2.0 s.

| Least heap after a collection, MiB | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 | Live at the end |
|---|--:|--:|--:|--:|--:|--:|
| Coordinator 0 | 816 | 856 | 928 | 872 | 1,006 | 579 |
| Coordinator 1 | 708 | 790 | 882 | 908 | 970 | 577 |
| A worker | 2,296 | 2,424 | 2,400 | 2,502 | 2,412 | |

Coordinators had 50 to 83 threads. What is known to grow are the 185,447 idempotency keys, which are limited to 200,000 once they are an hour old. The live heap was under 40% of the
limit, so the collector's two threads may have fallen behind on busy cores. That is unproven, no fix was tried, and the failure has no short test.

A COPY of 200 million rows into a table with a unique key, during which [two nodes once exited](large-key-sets.md), passed at 3ee46aa6 with the same heaps, as did a minute of `mixed --keys` after it.

## An hour at 50 keyed commits a second

Two coordinators of 1.5 GiB and one worker ran on the simulated cloud store, on a busy machine. `pgbench` sent 50 keyed point UPDATEs and 4 aggregations a second to a table of 200,000 rows.
180,114 UPDATEs committed, which matched the table's sum. One failed, and `pgbench` counts only serialization failures and deadlocks in that way.

| Minute | 5 | 10 | 15 | 25 | 35 | 45 | 55 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Live heap of coordinator 0, MiB | 119 | 170 | 184 | 200 | 216 | 232 | 247 |
| Its threads, virtual ones included | 133 | 133 | 130 | 136 | 136 | 135 | 137 |

**The heap was not flat.** From minute 15 it grew by 1.6 MiB a minute, mostly in `TinyFile` entries of the data cache: 84,000 at the end, which must include files that compaction had removed.
That cache has a byte limit, but the run ended before it was reached. Evicting a removed inline file at once was not tried.

## Evicting emptied files

A file leaves its table with its last live row, which `RemovedFileEvictor` did not notice. It also discarded each round's removed files if they had under 1 MiB. It now sees both, and accumulates them (`RemovedFilesTest`).

One coordinator and one worker of 1.5 GiB ran the same `pgbench` load for 10 minutes on a directory, with both builds at the same time:

| Minute | 2 | 4 | 6 | 8 | 10 |
|---|--:|--:|--:|--:|--:|
| The coordinator's `TinyFile`s, before | 5,875 | 11,883 | 17,763 | 23,765 | 29,570 |
| After | 671 | 1,419 | 1,304 | 1,019 | 456 |
| The worker's live heap, MiB, before | 29 | 38 | 46 | 54 | 63 |
| After | 22 | 23 | 24 | 23 | 23 |
| The coordinator's, before | 55 | 80 | 104 | 128 | 152 |
| After | 52 | 73 | 93 | 112 | 132 |

The coordinator gains 2 MiB a minute, which is about what the hour above grew by. Its heap still grows in these first minutes, probably in the log's history and the idempotency keys, which have limits. **No run was long enough to show it flat.**

## With DDL, erasures and purges

`wharf-bench/scripts/soak.py` ran two coordinators and a worker of 1.5 GiB on the simulated cloud store, on a busy machine. It sent 50 keyed UPDATEs and 4 aggregations a second, six DDL statements and an ERASE every 10 s, and a purge every 5 minutes.
The build had no fix of [the second pass over the budget](heap-budget.md#a-second-pass). That version of the script did not drop its views, so 6 a minute remained. It ran for 120 minutes:

| Minute | 5 | 10 | 30 | 60 | 70 | 75 | 90 | 105 | 120 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Live heap of coordinator 0, MiB | 117 | 154 | 154 | 155 | 155 | 155 | 157 | 150 | 151 |
| Coordinator 1 | 106 | 142 | 150 | 151 | 152 | 152 | 152 | 153 | 153 |
| The worker | 50 | 55 | 61 | 72 | 78 | 55 | 71 | 71 | 71 |
| Commit p50, ms | 88 | 93 | 96 | 92 | 88 | 89 | 90 | 96 | 91 |
| The slowest statement of a purge, s | 0.7 | 7.4 | 13 | 23 | 26 | 26 | 31 | 38 | 47 |

360,128 UPDATEs committed, which matched the table's sum, and all 24 batches were purged. **The heaps were flat in the second hour,** with changes of -5.2, 2.3 and 0.4 MiB by the script's measure. The only errors were 40001 in DDL, which succeeded when repeated. Threads and descriptors were flat.

- **Nothing was found that grows without a limit**, in the histograms or in two heap dumps 25 minutes apart. The coordinators' early growth is the log's history, which is full after 10 minutes.
- A coordinator still gains about 2 MiB an hour, in the filters of idempotency keys, `SentFiles`, dropped tables, lineage and those views. Each has a limit, which two hours do not reach.
- The worker's rise was in the buffers of its pooled decoders, until the pool discarded one.
- **A purge takes 0.3 s longer for each minute of history.** The cause was not examined.
