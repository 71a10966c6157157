# Dashboards beside an overload

## Problem

Under `bench overload` no node exited, but dashboard queries waited for over 80 s. A worker had 200 tasks in one FIFO queue for all users, and 115 running.
Every task had a fresh 80 ms in the short CPU lane, and a plan of 2,000 stages started them all.

## What was tried

Each row adds to the one above. These are single runs of 100 sessions on 2 coordinators and 2 workers with 1 GiB heaps and 2 threads, pinned to 8 of 32 cores,
at load averages of 60 to 200. Other processes mostly left those cores only from the fourth row on, so its gain is confounded with that.

| Change | Dashboards at 40/s |
|---|---|
| CPU time charged to the statement; lanes and task permits shared by user; 16 stages at once | About 13/s completed, p99 46 s, 109 failed |
| Slots for each user and CPU level, with restarts; thread CPU time instead of elapsed time | Still fell behind |
| A thread that waits for `HeapGuard` lends its short slot; 4 ms slices between users | p99 40 s, 35 failed |
| A short task keeps its permit while the lane is saturated; writing tasks restart too; demotion once a user has waiters above level 1 | Kept the rate, p50 1.0 s, p99 11 s |
| Demotion once a user has more long statements than a level has slots, and any waiter | p50 32 ms and p99 136 ms after 100 s. [The full run](final-measurements.md#figures-that-left-the-manual) |

The first guess, that fair queues suffice, was wrong. Time slicing among a hundred heavy tasks keeps all of their buffers live: 600 MB of objects filled 950 MB of ZGC
pages, the collector used a core, and allocation stalls of 100 to 280 ms hit every thread. A thread dump showed two pool threads, as many as the short lane has slots,
asleep until a collection ended.

The fourth row probably demoted too seldom: heavy arrivals took the short lane, so few statements got far enough to wait at level 2. Demoted statements do not count
toward the trigger, or a dashboard user could stay demoted forever after a cold start.

Pausing a task frees no memory, so a statement without a slot restarts its tasks. One pool of long slots would let four endless joins block a query of 0.1 s, so each level
has its own. Beside 100 such joins of the same user, a scan of 0.2 s took 10 s during their first seconds, and about a second afterward. A scan of 0.5 s on four threads did not finish until
the joins timed out after 50 s, with FIFO slots and with alternating ones: it probably reaches the level in which each join spends 2.5 s.

In the full run, the heap guard failed a dashboard query and an UPDATE, and an INSERT of 127 KB waited 30 s for plan memory that the heavy user held. Since then the guard
fails the tasks of the user who holds the most, each user has a reserve of plan memory, slots alternate between old and new waiters, and demotion needs a running long job.

The next full run, on an idle machine with 2 threads a node, failed no statement, but the workers were idle only after 2.4 s. Thread dumps of a shorter run showed canceled tasks
that waited for `HeapGuard`, and compaction. That wait now ends at a cancellation. The run after that lost a worker within 20 s: see [memory.md](memory.md). The third passed, with the
default of 4 threads, and before idle threads stopped retaining their jobs. A long compaction at the wrong moment could still fail its check.

## Writes in flight

A write left its admission slot before it committed, so nothing bounded the writes in flight. With 500 writers and 160 writes/s offered, 421 were committing. Their snapshots
aged, they conflicted, each retry logged a reservation, and every commit was checked against every reservation: one thread dump had over 4,000 row checks.

`mixed --writers 500 --write-multiplier 32 --rate 10 --duration 60`, single runs on shared cores:

| Limit on each coordinator | Load average | Commits/s | Refusals (40001) | Dashboard p99 |
|---|---|---|---|---|
| None | 25 to 40 | 54 | 2,206 | 0.9 s |
| 32, with every waiter polling under the queue's lock | 85 to 160 | 51 | 1,628 | 1.1 s |
| 16 | 80 to 125 | 64 | 894 | 0.4 s |
| 32 | 180 to 200 | 30 | 1,224 | 1.2 s |

On an idle machine with 8 cores, `bench writers` committed 403 writes/s with 50 writers and 360 with 500, and 417 and 354 on hot keys.

The loads differ too much to rank the limits. 32 was chosen so that 50 writers on two coordinators do not queue. Writers that wait for a reservation do not count, since they
would otherwise block the writers of other rows for a whole MERGE.

A 30-minute run of 626e7024 failed the idle check: the canceled tasks had ended after 1.2 s, and a maintenance task ran until 2.4 s. [The review](fault-test-review.md#the-idle-check) explains why.

## Views, catalogs, files and grants

The generator now also draws repeated aggregations, views, materialized views, system tables, file functions, exports, grants and temporary objects. The filling of a view outlasts a cancellation as compaction does, so the sessions' views are dropped before the idle check.

One run of 30 minutes had 100 sessions, 2 coordinators and 2 workers of 1 GiB, on 8 cores that other work shared, at load averages of 40 to 200. It preceded [the second pass over the budget](heap-budget.md#a-second-pass).
**No node exited**, no dashboard query failed, and none of 83,228 answers was wrong. Of 12,465 large statements, 145 failed with 53200. Dashboard p50 was 16 ms and p99 1.7 s. The run still **failed** two checks:

- [One REVOKE](bugs/catalog-changes-fill-log-history.md) stalled commits for 52 s. Meanwhile 405 large statements got 57P03, and 15 writes lost their outcome and were resolved.
- The workers were idle 3.8 s after the last cancellation, and the limit is 2 s.

A run of 9 minutes after that pass, with the same seed and heaps but on all cores, passed every check. Dashboard p99 was 0.6 s, the slowest commit took 10 s, and the workers were idle after 1.7 s. It ended before the time of that REVOKE.

A full run of 75e2f1e4 on four cores was stopped after 17 minutes, because other work shared those cores at load averages of 50 to 160. No node had exited. It had **failed** already: a coordinator found its process suspended for most of the time,
and refused large statements with 57P03. Dashboard p99 was 4.1 s and commit p99 53 s. The coordinators used about a core each, over a third of it for garbage collection.
