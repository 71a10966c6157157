# Hundreds of machines

## Problem

Wharf had run on 7 machines. The target is 300 workers, tested to 1,000. [docs/scaling.md](../docs/scaling.md) has the
machines and the results: correct answers, and missed speed targets at 300. There was about one hour on the machines, so
changes went in groups, and **few have a figure of their own**.

## Found by reading

| Bottleneck | Change |
|---|---|
| A shuffle had one record on the coordinator, and one fetch, for each producer and bucket: 90,000 at 300 workers | Pages are numbered in bucket order, so a reply has two offset arrays and any bucket range is one fetch. A small scan uses fewer buckets, and a consumer gets at least 8 KiB from each producer |
| Both ends of every connection pinged each second: 1,200 packets a second on a worker after one shuffle | Only the serving end pings: each second while a call is pending, else every 15 s |
| Workers announced themselves twice a second, and were probed five times | They announce only when not probed. A coordinator sends at most 1,000 probes a second, which are answered on the network thread |
| The plan was encoded for each task | Once for each stage |
| `count(DISTINCT)` sent every worker's sets to one node: 57 million values for an average D7 | Rows are also grouped by bits 16 to 25 of the value, and the counts of these ranges are added. A value travels in 2 bytes |
| Hashing 1,000 files to 300 workers gives one about three times the mean | A worker with too large a share for its observed speed leaves files to its successor on a ring |
| A straggler got a second attempt after 3 s | The last tenth of a reading stage is hedged after 40 ms. The limit grows with a task's input, so skew is not hedged |
| A lost producer restarted all running consumers | Only those that have yet to read from it |

Two independent choices for each file balance better than a ring, but a hedge would then have to split its task. A file moves
only after the successor has loaded it in the background, because otherwise nearly every query on an old window would wait for the store.

## Found by running

| Workers | Observation | Change | Afterwards |
|--:|---|---|---|
| 8, on one overloaded machine | Workers with 600 MB ran out of heap | A bound on running tasks, with a lease of 2 s so that stalled ones cannot exclude others | **Wrong guess:** they died again, with only 67 threads. The cause is not known. No worker with 3,000 MB was seen to run out of heap |
| 30 | A worker answered probes but no task for 3 s. Presumably one handler held the only carrier of virtual threads | At least 4 carriers | With the next five rows: p99 from 1,376 to 219 ms |
| 30 | 23% of a coordinator's samples were first touches of heap pages | Pre-touched heaps | |
| 30 | A missed probe discarded retained output. A2 ran 120 attempts for 30 tasks, and a MERGE restarted three times and had not finished after 170 s | A node may be silent for a sixth of the statement's age, up to 4 s | MERGE: 31 s |
| 30 | Compaction had merged the MERGE's source into 2 files, and one task read 5 million rows for 42 to 64 s | The benchmark turns compaction off for adopted side tables. **A file is still the unit of parallelism** | 1.2 to 1.9 s a task |
| 30 | Hashing into small distinct sets was a tenth of a worker's samples | A set buffers 1,024 values unhashed; `>>` and `&` are vectorized | |
| 30 | Three store servers forwarded two thirds of all bytes, and a cold scan took 40 s | Nodes send each request to its shard, through an interceptor of the AWS SDK in the simulator's jar | 88 GB in a stage of 47 s from 40 servers |
| 100 | A third of the workers each used ZGC, G1 and the serial collector | The serial collector on one core | They held the slowest task of 267, 144 and 100 slow stages |
| 100 | During A2, the merging stage of D6 and D7 took 160 to 500 ms. A2 kept 8 MiB in flight on each worker | A long input is read 512 KiB ahead for each core | Not isolated: 339 ms was still seen at 300 |
| 300 | D2's partial results went through the coordinator to one worker, in 100 to 240 ms. Hedges lost on cold caches | The coordinator merges up to 32 KiB from each producer. Short, wide scans copy all their files to the successors | p50 from 169 to 127 ms, p99 from 1,734 to 1,343 ms, with warmer workers too |
| 300 | The MERGE was refused after 85 s. A range UPDATE had reserved 0.6 s before it, on other columns, and committed after its snapshot | A reservation with a stored key set queues behind older ones on its table | The next MERGE committed at its first attempt |
| 300 | The first scan ran at 10.5 billion rows/s. Three random workers merged each result, and took 2 to 4 s to open 300 connections | None | 31.8 billion once the connections existed |

## What remains

- **Stragglers in long stages.** The MERGE's median tasks add up to 32 s, and it took 85 s. A second attempt starts from nothing on a
  cold cache, so it never paid. Tasks of a few files each, which idle workers take over, should help most. They would also shorten
  recovery: each lost writer's share of the target was scanned again by one worker, in 36 s of the 50 s that the faults added.
- **The 30 s after a large MERGE commits** are the slowest of each run. Not profiled.
- **Overload.** At 80 queries/s, D7 and D6 queue for 10 s. Workers were 73% busy at 40 queries/s during A2, and a sixth of their samples was
  still the JIT compiler after six minutes.
- **A dropped table stays in the cache.** The cache admits by frequency, so a reloaded table scanned at 0.3 instead of 5 billion rows/s.
  Only the purge of an ERASE evicts files. On 300 workers such a purge once timed out waiting for a node, and stayed incomplete.
- **Point reads of adopted files** fetch whole column chunks, one after another, and bypass the disk cache: 90 to 240 ms for D5.
- **1,000 machines** ran only cold. Median tasks took 45 ms, while a few new workers took 15 to 30 s, and their successors were as cold.
- Draining a worker under load was not run at this size. `ShareBalancerTest` checks that a worker that joins 300 others moves at most three shares of files.

Two runs on 30 workers were abandoned, and their answers not checked: the first, and one on the stale cache.

## The unexplained answers

In the second run on 300 workers, 30 observations were unexplained at first, because deletes had lost their coordinator, and the search
repaired all of them. The pass over all reads then left 54 scans, and its repairs had not ended after 15 minutes. The first guess was
the size of the subset search, but a greedy search over all concurrent deletes did not match them either. The scans begin exactly when 21
writes lost their connections, outside the planned faults. The search had committed six of these deletes at that instant, which made them
required for every later read. A patched oracle that commits them 2.3 s later explains 51 of the 54. The other three read the newest day.
They see three INSERTs that had been sent over 70 s earlier, and were acknowledged 0.6 to 1.2 s after the reads began, behind 35 to 76
other writes. The oracle's window of 36 writes assumes that all earlier ones are visible. A search for a prefix and up to four later INSERTs
matched all three answers exactly, with the same three INSERTs. Neither patch is in the oracle, and they checked only the 2,046 observations around that moment and after it.
The oracle should try the latest commit time of an unknown write first. Why those connections broke is not known: the MERGE's
coordinator had a 6 GiB heap, and was restarted by the next test before its log was read.

On one overloaded machine with store latency, `writers` reached 24 commits/s. That says nothing about the commit path, which was
therefore not measured with warm caches.

## Figures with compact customer ids

These runs preceded the second release, and their store had no limit on its request rate. [Later runs](buckets-on-many-machines.md) have sparse ids.
`many-machines/plot.py` draws the plot.

### 300 workers

[`mixed`](../docs/benchmarks.md) ran at 40 queries/s over 500 connections, with default options, 4 coordinators of 8 cores, and [the simulated store](../docs/testing.md#the-simulated-object-store) on 45 machines.
The table had 6 billion rows in 12,000 adopted files. Each run continued for 120 s after the MERGE.

Workers were virtual machines with one core and 4 GiB. **They differed in speed by up to 2x, shared their hosts, and had a slow network:**
2 ms or more for a round trip, through a tunnel that uses the worker's core. The tunnel delays the first packet to a peer that has been idle for 30 s by about
a second, so a script sent keepalive packets to the store servers and to each worker's [exchange peers](../docs/architecture.md#a-query).

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Commit | b2f881f9 | c3ffc203 | 659eaf11 |
| Workers | 300 | 299 | 300 |
| Dashboard p50; p99 over the whole run, ms | 23; 462 | 23; 449 | 22; 454 |
| p99 before; during; after the MERGE | 337; 796; 405 | 299; 794; 368 | 302; 926; 362 |
| p99 of the worst 10 s | 1,242 | 1,794 | 1,999 |
| MERGE, s | 60 | 65 | 66 |
| p99 of writes that share no row with the MERGE, ms | 321 | 308 | 312 |
| Failed reads; failed writes | 0; 0 | 0; 0 | 0; 0 |
| Answers checked; wrong | 15,126; 0 | 15,379; 0 | 15,411; 0 |

| Run 3 | D1 | D2 | D3 | D4 | D5 | D6 | D7 |
|---|--:|--:|--:|--:|--:|--:|--:|
| p50, ms | 11 | 20 | 15 | 42 | 31 | 117 | 274 |
| p99, ms | 31 | 45 | 35 | 218 | 119 | 938 | 1,537 |

A fourth run, of c3ffc203, had the faults and the burst in this plot. It also lost two machines at unplanned times. None of its 18,296 answers was wrong.

![Dashboard latency on 300 workers, in windows of 10 s](many-machines/timeline.png)

| Target for 300 workers | Measured | Limit |
|---|---|---|
| p99 under 250 ms at 40 queries/s, and within 2x of that on 30 workers | **Missed:** 449 to 462 ms, which is 3.5x | D7 is 5% of the queries. It shuffles about 100 MB, and waits three times for the slowest worker |
| No 10 s with a p99 above 1 s | **Missed** in one or two windows of each run, all during the MERGE | The MERGE shares the cores and the network with the dashboards |
| MERGE in 60 s, with p99 during it within 2x | **Missed:** 60 to 66 s, and 2.4 to 3.1x | The same. Its join stage takes 17 s, because every worker fetches from every other |
| Other writes keep a p99 under 1 s | About 0.3 s | Deletes of the MERGE's rows wait until it commits |
| With one worker killed and one paused, the MERGE takes at most 1.5x as long | 1.1x. The store was not checked for orphans | |
| p99 under 1 s at 400 queries/s | **Missed:** 2.7 s for a burst of 10 s, and 1,012 of its 3,918 queries were [refused](../docs/workload.md#load-shedding) | D6 and D7 use all workers |
| p99 is normal within 10 s of that burst | 346 ms in the next 10 s, in which two queries were refused | |
| After a coordinator and 15 workers are killed, p99 under 2 s and normal in 30 s | 597, 440 and 277 ms in the next three windows | |
| Scans at 80% of linear from 30 workers | 85%: 47 billion rows/s, in 80 unchecked runs of A1 from 8 psql sessions without the result cache | |

The [history checker](../docs/testing.md#the-history-checker) has run on 300 workers only with release 11d07ce, where it passed 115 s with kills and pauses.
On 1,000 machines too, only that release has run, whose scheduler had no tree, second copies or movable splits. It had a p50 of 5 s and a p99 of 56 s at 10 queries/s, with 606 of 904 workers
still cold. None of its 1,680 answers was wrong.

### 30 workers

`mixed` ran on the same kind of workers, with 600 million rows, a MERGE of 8 million, 2 coordinators of 4 cores and 6 store servers.
Each column is one run with `--warm-up 35` on new processes whose disk caches were warm. The first is of commit 26eaf25e, and the others are of
slightly earlier builds. **The target for p99, 125 ms, is narrowly missed.** D6 and D7 set it.

| | Steady cluster | 20 ms store reads, 50 ms writes | 27 workers; 3 empty ones join, then drain together |
|---|--:|--:|--:|
| Duration, s | 130 | 130 | 204 |
| Dashboard p50; p99 over the whole run, ms | 17; 128 | 19; 136 | 18; 136 |
| p99 before; during; after the MERGE | 122; 147; 119 | 118; 157; 123 | 132; 175; not measured |
| p99 of the worst 10 s | 154 | 183 | 249, at the MERGE's commit |
| MERGE, s | 22 | 29 | 23 |
| Median privacy delete; point UPDATE, ms | 60; 71 | 148; 213 | 66; 72 |
| p99 of writes that share no row with the MERGE | 167 | 405 | 176 |
| Failed reads; failed writes | 0; 0 | 0; 0 | 0; 0 |
| Answers checked; wrong | 7,778; 0 | 7,798; 0 | 11,106; 0 |

| Target | Measured |
|---|---|
| With that store latency, warm p99 within 1.2x | 1.06x |
| 50 writers reach 200 commits/s with it | **Missed:** 134, in one unchecked run of 20 s |
| Adding and draining 10% more workers keeps p99 within 2x | The p99 of each 10 s was 108 to 136 ms before the join, at most 168 after it, and at most 156 between the drain and the MERGE |
| Scans without the result cache | 3.7 billion rows/s on processes that were a minute old, and 5.5 after `mixed`. Their answers were not checked |

[journal/one-core.md](one-core.md) has the pauses of each collector, and the effect of thread priorities.

### Capacity model

**Every figure in the second table is modelled, not measured.** It extends these costs, measured on release 11d07ce, to 2 trillion rows in 400,000 files, on 300
workers of 64 cores. It assumes that 64 cores do the work of 64 of the one-core machines, and a network that is no limit.

| Cost | Value | Source |
|---|--:|---|
| Filtering and grouping a cached row | 5.9 ns | The slower scan run on 30 workers |
| A worker's other work for a query: messages, compilation, lookups, writes | 7 ms | 45% CPU use at 40 queries/s on 30 workers, less the scans |
| A coordinator's work for a task | 1.3 ms | Its CPU use on 300 workers; an upper bound |
| Finding a MERGE's rows, for each row of the table | 1.0 µs; 15 bytes from the store | Median task on 300 workers, beside the dashboards |
| Reading, joining and writing a source row | 45 µs | Sum of the other stages' median tasks |
| A file | 16 bytes in each task that scans it | The protocol |
| A row in Parquet; in the key index | 33; 0.6 bytes | The store |
| A row of the 14 cached columns | 28 bytes | Estimated from their packed widths |

| Modelled, for 2 trillion rows | |
|---|---|
| Rows that a dashboard query scans: 13.3 of 365 days | 73 billion |
| Cores for 40 queries/s at 50% use, without the result cache | 34,000, or 535 workers |
| Result cache hit rate that 300 workers need, by rows | 44% at 40 queries/s and 50% use; 89% at 400 queries/s and full use. D7 never hits, so 95% is the limit |
| Coordinator cores | 16 at 40 queries/s; 156 at 400 |
| Cache for each worker | 46 GB holds the newest 90 days, and so 86% of the 30-day windows. p99 needs all days: 187 GB of memory or local disk, and up to twice that with second copies |
| Store | 66 TB, and 1.3 TB of key index |
| Privacy delete, with 20 ms reads and 50 ms writes | 130 ms: two index reads, a 5-million-row file on each of up to 200 workers, and one commit |
| MERGE of 80 million rows | 105 s without stragglers, and 280 s with those measured on 300 workers. It reads 30 TB, so the store or local disks must supply 290 GB/s |

| Check against the runs of 11d07ce | Modelled | Measured |
|---|--:|--:|
| MERGE on 30, 100 and 300 workers, s | 29, 29, 32 | 31, 48, 85 |
| Scan on 300 workers, billion rows/s | 51 | 32 |
| Highest query rate, per second | 88 | 53 and 118 on 30 workers, closed-loop; below 80 on 300 |
| Privacy delete on 30 workers with store latency, ms | 103 | 155 |

The model has no term for stragglers, so it is a lower bound on time: 1.1x too low on 30 workers, and 1.6 to 2.7x on 300. The
costs come from the same runs that check it, and no run had more than 0.3% of the modelled rows.
