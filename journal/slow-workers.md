# Avoiding a worker that is slow but alive

**Problem.** A worker that ran for 50 ms of each 500 ms raised the p99 of reads from 0.1 s to 0.9 s. It answered probes within a second, so it was never
suspected. Hedges hid it from simple scans. But a query with an exchange gave it a share of the buckets, or had to fetch its pages, and no hedge covers a fetch.

| Signal | Result |
|---|---|
| The lateness of its tasks, which already weighted a scan's shares | Kept for slow cores and disks. It depends on each query's data, needs stages of eight tasks, and an avoided worker gives no sample of its recovery. |
| The fraction of late probes | Not built. A worker with long pauses answers few probes, and half of those fall into its running phase. |
| A decaying sum of the probes' delays, compared with the median worker's | Chosen. |
| A probe that is 300 ms overdue | Added. It acts 700 ms before suspicion does, and discards no work. |

Probes were sent on a tick of 100 ms, which is also the default period of a CPU quota. Each now has a varying delay, so that it cannot lock onto the running phase.

**Simulated figures.** The production scheduler ran on simulated workers in three zones, with `SlowWorkerDetector` marking workers and not. Times are
milliseconds, for three seeds on 12 workers at 60 queries/s, and one seed on 300 at 30 queries/s. The fault lasts 7 s, and the p99 is that from its fourth second on.

| Workers, query | Fault | Normal p99 | p99 without | p99 with | Slowest without | Slowest with |
|---|---|--:|--:|--:|--:|--:|
| 12, shuffle | Runs 10 of 100 ms | 28-37 | 110-115 | 32-38 | 114-122 | 108-114 |
| 12, shuffle | Runs 50 of 500 ms | 28-37 | 483-488 | 30-41 | 493-497 | 313-420 |
| 12, shuffle | A zone is silent | 28-37 | 37-57 | 35-54 | 1,309-1,313 | 421-422 |
| 12, scan | Runs 10 of 100 ms | 17-29 | 27-29 | 21-31 | 31-44 | 30-44 |
| 12, scan | A zone is silent | 17-29 | 38-58 | 44-62 | 43-86 | 47-86 |
| 300, scan | Runs 10 of 100 ms | 30 | 36 | 28 | 66 | 66 |
| 300, scan | A zone is silent | 30 | 38 | 38 | 1,809 | 907 |

So simple scans on few workers gain nothing, because their hedges were enough. Shuffles on 300 workers were not simulated.

**Cost.** A false positive moves a worker's scans to holders with fewer cached partial results, or with none of its small files, for about five seconds.

**Found on the way.** When a relay paused, each task of its group was hedged away from its own healthy worker, and some hedges went to the relay itself. A test had
passed by the luck of its seed. A hedge now excludes a relay that has not replied.
