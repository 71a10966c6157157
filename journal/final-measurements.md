# Measuring the fourth release at full size

## Problem

Several targets had only been tried at a fraction of their stated size, on overloaded machines. The performance pages mixed figures of four releases.
These runs measured each target once at its size, and the main job three times. [performance.md](../docs/performance.md) has the figures that describe the product.

Each group of runs had a new virtual machine with 32 vCPUs (AMD EPYC) and 128 GiB, of which 90 to 100 GiB were touched first, so that the host had allocated them.
The host reports how long the vCPUs waited for it. That wait decided which runs are usable.

## The main job

The five configurations ran in the order of this table, three times, on one machine. No Wharf answer was wrong. Latencies are in ms.

| Configuration | Dashboard p99 | Slowest dashboard query | A1; A2, by run | Refused and retried |
|---|--:|--:|---|--:|
| c25ce429, cloud store | 102.8, 121.7, 101.1 | 288, 306, 192 | 100, 84, 98; 555, 590, 629 | 6, 4, 4 |
| 6434a52c, cloud store | 30.0, 19.7, 20.1 | 61, 45, 57 | 37, 73, 72; 341, 240, 225 | 5, 4, 4 |
| DuckDB | 714, 898, 1,008 | 2,200, 1,520, 1,605 | 215, 174, 173; 901, 1,362, 752 | 0, 26, 0 |
| 11d07ce, cloud store | 444, 449, 451 | 1,370, 1,665, 1,284 | 1,925, 1,886, 2,023; 727, 1,026, 693 | 17, 17, 17 |
| 6434a52c, directory | 18.5, 26.0, 17.7 | 35, 60, 41 | 71, 80, 70; 204, 309, 226 | 4, 4, 4 |

The vCPUs waited 267, 46 and 27 s during the first three rows of each round, 23, 61 and 0.4 s during the last two, and 135 s during `keys` and `writers`. Wharf's worst run on each store falls into the period with the longest wait.

- **The ratio to DuckDB depends on DuckDB's run.** The same comparison at dbf79613, on another machine, gave 20.7, 21.7 and 25.3 ms against 553, 409 and 396, or 19x. Here it is 45x, while Wharf barely changed.
- **Commits that share no row with the MERGE did not improve** on the cloud store: their p99 is 612 to 923 ms, against 561 to 966 at c25ce429. At dbf79613 it was 600, 584 and 4,964 ms. No such stall appeared here, but three runs cannot exclude it. See [write-stalls](write-stalls.md).
- 50 writers reached 402 commits/s in their last phase, in one run on the cluster that had just run `keys`. At 8ed2fca2 they had 418 to 432.

## Faults

All cases ran `faults.py --rate 500` at `standard` scale. The cluster's capacity was not measured, so 500/s is only assumed to be about 40% of it.
Latencies are the dashboard p99 of one second on the spared coordinators, in ms.

| Case | Commit | vCPU wait; CPU time, s | Normal | Worst | Median from 3 s; 10 s | Worst commit, s | MERGE, s | Wrong answers |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `kill_zone` | 261a5f32 | 2,718; 3,181 | | | | | | No result |
| `kill_zone` | 4dc03814 | 1,138; 4,691 | 42 | 565 | 49; 42 | 6.8 | 8.3 | 0 of 27,886 |
| `pause_zone` | 261a5f32 | 1,107; 3,107 | 73 | 473 | 134; 73 | 10.2 | 11.6 | 0 of 27,893 |
| `slow_worker` | 261a5f32 | 1,317; 3,243 | 87 | 393 | 77; 82 | 0.5 | 14.7 | 0 of 33,809 |
| `slow_leader` | 261a5f32 | 1,176; 3,219 | 83 | 356 | 136; 147 | 2.7 | 13.8 | 0 of 32,977 |

- The first `kill_zone` run was ended by its timeout of 300 s while it read the final table. The cause is unknown: the host's delay is likely, but the logs were not kept. The second run passed.
- In the zone cases, the worst commit includes waits for the MERGE's rows.
- `pause_zone` exited with 1, since only 147 of 166 writes committed in time. After the zone resumed, the followers' last five seconds had p99s of 0.6 to 4.4 s. The script's summary
  ends with the fault, and hides this. The run ended before any recovery. A guess, not checked: the resumed workers receive their shards again while they are still behind.
- `slow_leader` exited with 1, since the slow node refused 362 reads of its own clients.
- In the cases with a slow node, the MERGE follows the fault. It raised the p99 of a second to 0.2 to 1.6 s on these two-thread workers.
- At 261a5f32, 2 to 8 warnings "the warm-up failed" appeared in the logs of each cluster.

`restart_all` missed its target of 10 s three times. No answer was wrong.

| Commit | vCPU wait, s | Normal p99, ms | First answer; all ready, s | Longest wait, s | Reads refused with 53000 | MERGE, s | Checked answers |
|---|--:|--:|--:|--:|--:|--:|--:|
| 261a5f32 | 3,664 | Overloaded before the fault | Not recorded | 132 | 3,527 | 98 | 21,935 |
| 4dc03814 | 14 | 29 | 16; 24 | 61 | 2,693 | 23 | 30,824 |
| 9d6db9ec | 3 | 29 | 26; 38 | 55 | 5,114 | 55 | 57,593 |

**Wrong guess:** that the restart fixes between the last two commits would shorten this case. The last run was slower, though single runs cannot show that the fixes caused it.
In it, the sessions appear to have reconnected to one coordinator, and 41 logins were checked against the last known roles after a timeout. Fifteen JVMs start on 24 cores here,
and compile their code while 500 connections send a backlog. Nobody profiled it.

## Other schemas

`bench-bi` ran at 4dc03814, with the four workloads side by side on 8 cores each. In each of three rounds, all DuckDB runs came first and then all Wharf runs, so an engine's neighbors ran the same engine.
A workload that finished early began its check while the others were still timed. The vCPUs waited 4, 1 and 16 s in the three rounds.
The second round was faster for both engines. `payments` had one Wharf run of 70 ms against two of 32, for an unknown reason. The held-out workloads were timed, and not profiled.

The geometric mean rose from 1.6x at 8f103ab to 2.5x, on another kind of machine. 100 million rows were not run, for lack of time to replay their answers.

## Production density

Both runs were at 9d6db9ec, with the generated files in memory, which left the disk to the store and the caches. The vCPUs waited under 2 s.

| Layout | p99 of each 10 s, ms | p99 of D1 to D7, ms |
|---|---|---|
| Plain | 279, 334, 398, 201, 199, 179 | 12, 18, 25, 34, 25, 111, 578 |
| Clustered | 998, 765, 298, 416, 739, 413, 246, 310, 159 | 29, 20, 316, 301, 104, 998, 2,462 |

**Wrong guess:** that buckets would be the faster layout once the disk had room. D7's median is the same on both, at 113 ms, and D4, the lookup of one customer, takes 52 ms against 8.
The clustered store held 39 GiB and the local disks 28 GiB, so its caches may still have been incomplete. The run was not profiled.

## Not measured

- The `wide` scale of 400,000 files.
- `bench-bi` on 100 million rows, and ClickHouse.
- `capacity`, `queries`, `debris`, `merge` and the `bench-sql` suites, whose figures remain those of earlier builds.

## Figures that left the manual

`git show 261a5f32:docs/performance.md` has the comparisons of the first three releases and the distances from the roofline. `docs/performance-sql.md` of that commit has
the time and the profile of each statement, and `docs/clients.md` the transfer speeds.

Its `docs/benchmarks.md` has two runs of `bench overload --duration 1800 --large-sessions 100`, on heaps of 1 GiB. At 05c8e741, on 8 idle cores, dashboard p99 was 24 ms unloaded and 64 ms loaded,
and the workers were idle 1.4 s after the last cancellation. At d7c65077, on a busy machine, they were idle after 0.3 s. Neither run had a wrong answer, a failed dashboard query or a node's exit.
