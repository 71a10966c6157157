# Bounding a node's memory

## Problem

Batches, Parquet pages and compaction counted rows, and operators reserved memory after they had grown. Strings of 1 MB, `repeat`, a windowed
`string_agg`, 20,000 pairs in IN and 50 concurrent joins each exhausted heaps of 2 GiB.

## Decision

There are three layers. Producers divide batches at 1 MiB of strings, so what an operator takes before it reserves is small. Pools make operators spill,
and tasks with large inputs queue. `HeapGuard` covers the rest from the measured heap: it shrinks the column cache, and then fails the largest tasks.

## Considered, not built

- **Catching `OutOfMemoryError`.** It strikes any thread, including the committer's.
- **Shrinking the cache by what tasks reserve.** A nightly MERGE would evict the dashboards' columns although the heap has room.
- **Ending a rewrite's output when memory is short.** The policy would merge those outputs again, forever. The output goes to a spill file, which is mapped for the PUT.
- **Pausing tasks once they have used much CPU time.** By then they hold their memory.

## What the first version got wrong

These are single runs on a loaded machine, with 2 coordinators and 2 workers of 1 GiB and 2 threads. No node exited in any of them.

| Case | Result | Cause and change |
|---|---|---|
| 50 joins of 1M and 10M rows | 30 failed in the guard | Each task decoded 8 MB of join keys outside the pool. `BulkTaskQueue` |
| 60 aggregations of 1M groups | Not finished after 150 s | Probably each spilled every few batches. `BulkTaskQueue` |
| COPY of 2,500 rows of 1 MB | Failed in the guard | Netty's `ByteToMessageDecoder` requests a read whenever it has passed no message on, so `autoRead` had never stopped a client |
| `max(length(body))` on small files | 53200 for a buffer of 535 MB | The scan coalesced short batches by rows |
| INSERT into 1M partitions | No error within 150 s | Memory ran out before the partition limit, so it wrote tiny files. The limit now follows the pool |

The next version forced a collection whenever the heap was 90% full, garbage included. With 70% live that was 14 major collections a second, and long
tasks were mostly paused. It now also requires that the JVM's last collection left 80%. `upper` of a 180 MB value still killed workers, because Java
Strings bypassed the guard. And a short scan starved beside 100 heavy joins, probably because `TaskAdmission` admitted only 16 tasks in each lease of 2 s, which is now 200 ms.

Those runs had 2 threads. With 8, the 50 joins killed a worker again, and 22 of them failed. Fewer task permits under pressure, and restarts of tasks that lacked
memory, did not help (42 failed), nor did a bounded pool of scan buffers (32 failed, and a worker died). A histogram showed 130 pool threads. Each statement started 8
drivers in the short lane, which then waited in the long lane in the middle of a morsel, with megabytes of buffers each. And a failed task could not release its memory, because the
paused tasks kept all slots. Now no driver is added while a thread for each 128 MiB of heap waits for a slot, and paused tasks give up theirs. With both changes, on an idle machine, all 50 joins
completed in 15 s and the guard failed no task.

Letting a long task lend its slot while it waits in `requireSpace` was then tried, so that canceled tasks exit sooner. Workers died within seconds, probably because every task then
queued for an allocation, and all were granted at once. After the revert, 33 and 46 of 60 aggregations still failed in the guard. A histogram had 59 drivers beside four busy threads: the interpreter
keeps a loop variable alive, so each of 103 idle threads retained its last job. Without that, all 110 statements completed in both runs.

A hard bound on long tasks (128, beyond which a task kept its admission permit) was built and removed. Thirty heavy sessions beside `mixed` put 142 tasks on one worker, and
every dashboard query then waited for a permit. The coordinators' admission and the guard bound long tasks instead.
