# Where the time goes on 300 workers

## Questions for many machines

One machine cannot give 300 workers a core and 20 million rows each, or put a network between them. So these need a cluster:

1. On 300 workers, with 6 billion rows and a MERGE of 80 million: what does each task wait for, and why are the last ones last?
2. What do a bare scatter and gather, and a bare shuffle of D7's bytes, take on the same machines?
3. On 100 workers, the smallest size with the two-level exchange and all of the tails: what does each change gain, and what happens in a burst, and when a zone is lost?
4. On 300 again: how do the old and the new build compare when they alternate?

## Method

Every worker was a virtual machine with one core, 4 GiB and 20 million adopted rows. There were 48 one-core servers of the cloud store, and 4 coordinators of 8 cores, or 3 beside 100 workers. The machines differ in speed,
share their hosts, and talk through tunnels that use their own cores. A script kept the tunnels to the store and the coordinators open. Nodes had default options, and `TRACE=true`, whose cost was not measured.

`mixed` ran at 40 queries/s with `--writers 200 --warm-up 45 --after-merge 60`. The driver then needs about another minute to open its connections, so background work had about 100 s before the first timed query.
Compared runs started from one copy of the store and of the nodes' disks, with new processes and three warming scans. "Old" is c79f1518, which is the code before this work with the trace added.

[`time_report.py`](../docs/scaling.md#finding-where-the-time-goes) makes the tables of stages. In them:

| Term | Meaning |
|---|---|
| Computing | The task's threads used the CPU |
| Descheduled | The task held a slot of the pool, but the kernel or the host ran something else: the compiler, the collector, the tunnel, a shorter task or another machine |
| Queued | It waited for a slot |
| Store; input | It waited for the store, or for the pages of an exchange. A scan's wait for the store is its unexplained time, if it read from the store |
| Messages | The coordinator's time for the task less the worker's: the network, the RPC queues, and a relay's wait for the rest of its group |
| Second attempt | The last task was a hedge, a retry or a stolen share |

## The limit

`ExchangeProbe` uses only sockets, with the engine's tree and grid, and no hedges. It ran 32 rounds one after another on the idle machines.

| p50; p80, ms | 100 workers | 300 workers |
|---|--:|--:|
| Scatter and gather, without work | 28; 40 | 47; 64, and 60; 100 in a second series |
| With 25 ms of work on each worker | 54; 67 | 82; 106 |
| With that work and D7's 1.1 MB in two levels | 117; 176 | 226; 302 |
| 1.1 MB from every worker to all others | Not run | 586; 777, in 24 rounds beside the idle nodes |

D7 is 5% of the queries, so its 80th percentile is the dashboards' p99. **The limit is therefore 302 ms on 300 workers with D7's shuffle, and 106 ms for a design without it.** On 100 workers it is 176 and 67 ms.
Some virtual machine is always descheduled: the hosts took 12% of the 300 workers' time. So the number of rounds matters more than the work in them.

## Before: 300 workers

One run, with the MERGE at 70 s. Dashboards had a p50 of 38 ms and **a p99 of 1,291 ms, which is 4.3 times the limit of their design.** The MERGE took **115 s.** Its tasks used 1,478 CPU-s, which is 4.9 s on all cores, and about 11 s on the 45% that the dashboards leave.

| Requests, ms | D1 to D3 | D4 | D5 | D6 | D7 | A2 | A privacy DELETE |
|---|--:|--:|--:|--:|--:|--:|--:|
| Typical | 15 to 22 | 104 | 59 | 276 | 744 | 37,400 | 339 |
| Slowest 1% | 104 to 162 | 654 | 325 | 1,424 | 2,558 | 55,700 | 109,000, behind the MERGE |

| Workers' cores | Operators | Collector; compiler | Handlers, RPC, other threads | Kernel and tunnels | Taken by the host | Disk wait | Idle | Sent by each |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before the MERGE | 12% | 2%; 3% | 9% | 16% | 12% | 0% | 45% | 7.8 MB/s |
| During it | 18% | 4%; 4% | 11% | 19% | 12% | 0% | 31% | 9.0 MB/s |

| Stage, in the median run | Half; 90%; the last machine, ms | Its tasks up to the 90% | Why the last was last |
|---|--:|---|---|
| D4's scan | 15; 28; 49 | Messages 81%, computing 6%, descheduled 6% | Second attempt 29%, messages 25%, descheduled 21%, queued 16% |
| D6's first scan | 33; 55; 132 | Messages 76%, computing 7%, queued 7%, descheduled 7% | Second attempt 36%, queued 31%, descheduled 16% |
| D6's second scan | 25; 40; 100 | Messages 81%, queued 6%, descheduled 5%, computing 5% | Second attempt 34%, queued 30%, messages 17% |
| D7's scan | 95; 130; 322 | Messages 58%, descheduled 14%, computing 14%, queued 8% | Descheduled 38%, queued 36%, second attempt 21% |
| D7's first merge | 62; 91; 208 | Messages 65%, descheduled 11%, computing 9%, queued 9% | Second attempt 56%, queued 21% |
| D7's second merge | 37; 54; 132 | Messages 76%, computing 9%, descheduled 6% | Second attempt 53%, queued 19% |
| A2's scan, which sends 54 GB | 2,375; 4,865; 9,870 | Computing 44%, descheduled 38%, queued 13% | Descheduled 50% |
| A2's join | 14,466; 19,324; 31,242 | Descheduled 36%, input 36%, queued 19%, computing 9% | Descheduled 75% |
| MERGE: scan the source | 1,235; 2,912; 4,722 | Descheduled 59%, computing 31% | Descheduled |
| MERGE: scan the target | 42,324; 46,203; 48,889 | Store 37%, descheduled 22%, unexplained 20%, computing 9% | A stolen share, one of 1,193 tasks |
| MERGE: join | 7,233; 9,118; 11,877 | Descheduled 41%, input 39%, computing 10% | Descheduled |
| MERGE: write files, beside the marking of rows | 4,595; 6,162; 12,589 | Descheduled 61%, computing 15%, input 10% | Descheduled |

Outside these stages, the MERGE spent 9.9 s on its prediction, 19.8 s on warming, 6.4 s on the views' deltas and 5.5 s on its commit.

So the dashboards waited for rounds, and each round's tail was longer than its first 90%. The MERGE waited for the store's request limit. A2 kept the cores and the network busy.

None of that run's 13,510 answers was wrong.

## What was changed

| Finding | Change | Entry |
|---|---|---|
| D6 and D7 wait for two and three rounds | Workers cache hot columns by the key's bucket, so each takes one round | [bucket-slices](bucket-slices.md) |
| A2 shuffles 54 GB | Every worker keeps a packed table of the dimension | [sparse-dimensions](sparse-dimensions.md) |
| Short tasks queue behind each other and behind bulk pages | Deadlines, and a window for bulk replies | [deadline-order](deadline-order.md), [bulk-replies](bulk-replies.md) |
| The MERGE waits for the store's request limit, and for two shuffles among all workers | Workers serve its small objects, and it joins by key ranges | [merge-on-many-workers](merge-on-many-workers.md) |

## On 100 workers

These are single runs on the same machines, in the order of the rows, with the MERGE at 60 s. A run took 7 minutes, so there was no time for three alternating pairs, and **no switch was compared by itself.**
The columns still separate some gains: the median of D6 and D7 is that of the slices, and the times of A2 and the MERGE are those of their changes.

| Build | p99 outside a burst: whole run; before, during and after the MERGE, ms | Median of D4; D5; D6; D7, ms | A2: median, s | MERGE, s | Burst: p99, ms; refusals | Answers checked; wrong |
|---|--:|--:|--:|--:|--:|--:|
| 37f133fc | 2,029; 175, 328, 2,970 | 66; 37; 75; 128 | 11.1 | 29.1 | Not run | 9,095; 0 |
| 4b686e66 | 395; 186, 333, 806 | 65; 36; 71; 124 | 7.9 | 26.8 | Not run | 8,984; 0 |
| **Old** | **653;** 655, 765, not separable | 84; 53; 133; 406 | 27.3 | **57.9** | 2,718; 965 | 13,667; 0 |
| **810ae3ae** | **218;** 190, 221, 316 | 65; 48; 85; 133 | 5.3 | **25.2** | 2,900; 705 | 12,796; 0 |

The medians of the last two rows include their burst. The first version of the slices was three times worse than the old code, because queries fetched the MERGE's deleted rows themselves.
A [run with the loss of a zone](zone-loss-under-load.md) shed 1,113 reads, and none of its 15,233 answers was wrong.

## After: 300 workers

These ran in the order of the rows, on a second set of 300 machines, with the MERGE at 60 s. There was no time for three alternating pairs, or to repeat the bare exchange on these machines.

| Build; warm-up | p99: whole run; before, during and after the MERGE, ms | Median of D4; D5; D6; D7, ms | A2: median; slowest, s | MERGE, s | Answers checked; wrong |
|---|--:|--:|--:|--:|--:|
| ab0674df; 45 s | **943;** 680, 1,106, 1,058 | 68; 57; 236; 532 | 7.4; 67.5 | **67** | 10,838; 0 |
| Old; 45 s | **1,110;** 1,310, 1,163, 892 | 89; 51; 201; 586 | 31.5; 47.4 | **102** | 12,438; 0 |
| 56957ec4; 200 s | **552;** 291, 505, 708 | 46; 39; 119; 256 | 1.3; 47.2 | **48** | The check had not ended when this was written |

No statement failed. **With equal warm-ups p99 fell by only 15%, which may be noise, and the MERGE's time by a third.** The old build did not run with the longer warm-up, which also gives the compiler more time.
The best p99 is 5.2 times the limit of 106 ms, and the best MERGE 4.3 times its limit of 11 s. Just after the first run, 55 s of unchecked dashboards without writes had a p99 of 323 ms.

The remaining tables are of the first row. Its slices loaded until after the run, and a third of the D7 queries used them.

| Workers' cores | Operators | Collector; compiler | Handlers, RPC, other threads | Kernel and tunnels | Taken by the host | Disk wait | Idle | Sent by each |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before the MERGE | 16% | 3%; 6% | 8% | 16% | 6% | 0% | 45% | 3.8 MB/s |
| During it | 15% | 3%; 7% | 9% | 17% | 9% | 0% | 39% | 3.9 MB/s |

| Stage, in the median run | Half; 90%; the last machine, ms | Its tasks up to the 90% | Why the last was last |
|---|--:|---|---|
| D4's scan | 14; 26; 40 | Messages 87%, computing 4%, descheduled 4% | Second attempt 34%, messages 32% |
| D6 on slices | 38; 55; 229 | Messages 64%, input 14%, computing 9% | Queued 55%, descheduled 29% |
| D7 on slices | 58; 85; 350 | Messages 52%, input 17%, computing 16%, descheduled 9% | Queued 56%, descheduled 31% |
| D7's two merges, without slices | 50; 73; 153, and 33; 46; 109 | Messages 71 and 81% | Second attempt 63 and 52% |
| A2 | 1,092; 4,031; 7,183 | Store 63%, computing 15%, descheduled 12% | Queued 67% |
| MERGE: scan the source | 1,871; 3,634; 6,843 | Descheduled 58%, computing 32% | Descheduled |
| MERGE: scan the target | 12,012; 13,860; 16,707 | Descheduled 37%, computing 24%, store 14%, descriptors and key sets 14% | Second attempt |
| MERGE: join | 6,527; 7,485; 13,910 | Input 52%, descheduled 34%, computing 8% | Queued |
| MERGE: write files | 3,221; 4,791; 9,009 | Descheduled 54%, computing 15%, queued 10%, store 9% | The store |

Outside these stages, the MERGE spent 5.1 s on its prediction, 11.8 s on warming, 8.1 s on the views' deltas and 2.2 s on its commit.

## What stands in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| A sliced stage cannot avoid a slow worker until the second copies are loaded | 90% of D7's machines ended after 85 ms, and the last after 350. It had 303 attempts for 300 tasks. The first second copy was logged 6 minutes after the first load | Load both copies of the hottest files first |
| Slices load slowly on many workers | A batch of 600 files took 6 to 33 s, with 30,000 or more fetches | Load them in two levels, and keep them on disk across restarts |
| Queries shuffle although their slices exist | Even for D7, half of whose windows are the newest, a third used slices. By reading, one unavailable owner without a second copy is enough. Not confirmed | Count the reasons |
| The most frequent key | The largest bucket has 2.8 times the mean rows | Spread such keys |
| The first A2 makes every worker read the dimension | 47 to 68 s, mostly waiting for the store | Build the table once, and copy it |
| The MERGE's barriers, and code that runs once | Workers were 39% idle, and its join waited for input for 52% of its time | See [its entry](merge-on-many-workers.md#what-stands-in-the-way-of-15-s) |
| The hosts | A bare round takes 82 ms in the median for 25 ms of work | Fewer, larger workers |
