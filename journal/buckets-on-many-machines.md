# Buckets on many machines

## Question

On 300 workers, the shuffles of D6 and D7 set a p99 of 450 ms. Buckets remove those shuffles, but had run only on up to six worker processes of one machine.
That run showed two stages for D7, because ingested and merged rows have no bucket and are shuffled first. It could not show what that costs:
its messages had no network delay, and one machine cannot hold 30 workers with 20 million rows and a core each.

**With production's ratio of about four buckets for each worker, what sets the p99 on 30 machines, before and after the MERGE?**
A run on 300 follows only if the answer depends on the fan-out.

## Runs

`mixed --clustered` ran on 30 one-core workers with 4 GiB, 2 coordinators of 4 cores and 6 one-core store servers with the cloud store's latencies. It had 600 million rows
with sparse customer ids and a MERGE of 8 million. The machines differ in speed and talk through tunnels. **Each column is one run, and the builds differ in many ways.**

| | 128 buckets | 32 buckets, replicated residual | And overlapped reads of files up to 64 KiB |
|---|--:|--:|--:|
| Dashboard p50; p99, ms | 49; 431 | 34; 326 | 46; 411 |
| p99 before; during; after the MERGE | 287; 425; 541 | 151; 188; 604 | 176; 362; 600 |
| D7's median | 206 | 94 | 109 |
| MERGE, s | 71 | 64 | 60 |
| Answers checked; wrong | Not checked | 9,114; 0 | 8,917; 0 |

No read or write failed. In the first run, five workers had just restarted and their shards had not moved back, and 50 writer connections filled with blocked deletes. The others had 200.
**All three are worse than the 136 ms that the plain layout had with compact ids, on an earlier build and other machines.** The plain layout was not run with sparse ids,
so these runs do not show whether buckets pay on 30 workers.

## What set the p99

| Observation | Change |
|---|---|
| With 128 buckets, 8 to 15% of D7's rows had no bucket. A writer short of memory, and the MERGE, had fewer than 4,096 rows for each bucket, and maintenance waited for 524,288 in a partition. Tasks spent more time waiting for that exchange than aggregating | A partition's rows get buckets from 32,768 rows, with at least 128 in a file. **Wrong guess:** 32 in a file, which let one frequent key split an INSERT of 1,000 rows |
| The remaining residual still cost a stage | Every task scans it and keeps the rows of its buckets |
| After the MERGE, the first D7 on an old window took 220 to 680 ms, because each worker read 14 or more residual files one after another | Up to 32 are fetched at once. **Wrong guess:** that they were below 64 KiB. They had 180 KB, so the third run gained nothing. The limit for a residual is now 1 MiB |
| The kernel killed 5 of 30 workers while 63,000 loaded files were warmed. Their virtual size implies about 4,600 threads each | Warming runs in 32 jobs |
| That COPY kept workers 30% busy for 8 minutes | A flush overlaps its PUTs. It was not timed by itself |
| Three COPYs failed after 5 minutes of writing. Warming had overloaded the slowest store server, and the ledger's footer reads timed out | The ledger reads first. The next COPY committed, but that server still refused connections for a minute, and the statement after it failed. An earlier build had passed. The cause of that difference is not confirmed |

## Replicating the residual

Two coordinators, one with `--disabled-fast-paths=REPLICATED_RESIDUAL`, ran D7 in turn on the idle cluster after the MERGE. The answers were not checked.

| ms | Replicated | Shuffled |
|---|--:|--:|
| Newest window: medians of three rounds of 15 | 72, 67, 61 | 81, 81, 83 |
| A window 60 days older | 54, 53, 51 | 66, 79, 59 |
| First use of eight old windows | 140 to 504 | 106 to 181 |

Replication saves about a fifth when warm, and costs up to 3x on first use, since all workers read the same files. It stays on, because a shuffle has every worker
fetch from every producer. That is reasoning only: the bytes of first uses also grow with the square of the workers, so `mixed` on 300 must compare the two.

Files that hold each bucket in its own row range would need neither, and were not built.

## What remains

- The MERGE's stages took 35 of its 64 s. The rest was presumably warming and the views' deltas, and was not measured. Its plan has since taken over a part of those deltas.
- D4 and D5 wait 20 ms or more for the spanning index, whose 2.3 GB exceed what a coordinator prefetches. D4 does not need it, since one worker has its bucket.
- D7 costs 15 to 20 ns a row on these workers, and 32 buckets left about five of the 30 without work.
- `OPTIMIZE FULL` runs at most 8,192 outputs at a time, which is 8 rewrites with 1,024 buckets. That is from reading: these tables were loaded by COPY.
- Shards move back to a restarted worker one file at a time, and the coordinator recomputes all 16,384 every 50 ms until then.

## Second question

The runs above left three things open that one machine cannot show, because they need a core and 20 million rows for each worker, and a network.

1. On 30 workers: do buckets beat the plain layout when both have sparse ids, and what slows the dashboards after the MERGE?
2. On 300, once that is known: does p99 stay flat with the fan-out, and is the residual better replicated or shuffled there?
3. On the same 300: does the history checker pass with kills and partitions?

### On 30 workers

The cluster had 2 coordinators of 4 cores and 8 one-core store servers. Each column is one run with sparse ids, on the same machines.

| | Plain (ecb0ad7a) | 32 buckets (about f49a07d4) |
|---|--:|--:|
| Dashboard p50; p99, ms | 17; 355 | 25; 391 |
| p99 before; during; after the MERGE | 310; 391; 365 | 157; 282; 798 |
| D6; D7, median | 47; 223 | 58; 119 |
| p99 of writes that share no row with the MERGE | 356 | 5,063 |
| MERGE, s | 32 | 89 |
| Answers checked; wrong | 6,956; 0 | 9,636; 0 |

So the 136 ms of the earlier plain runs came from compact ids. Buckets halve p99 until the MERGE, and then lose that gain.

| Observation | Change |
|---|---|
| A COPY failed after four minutes, when the PUT of its manifest timed out. Each worker warmed 32 files at a time, also after the coordinator had stopped waiting, and those reads queued at the slowest store server. This also explains the three failures above | Six jobs for each core, and one after the timeout. The next COPY committed |
| Only 23 or 24 workers had a task, two cached nothing, and the others' caches were full. The shard assignment bounded loads in blocks of 16 and 64 shards, which is loose for the first 32 | The first two shards of each worker are assigned in rounds. Not timed by itself. Four rounds moved 305 shards when a worker joined 300, against 228. With two, a join moves 4.4 of 32 buckets instead of 1.3 |
| The MERGE spent 70 s in its stages, 4 s on warming and 11 s on the views' deltas. Writing 4,600 files took 27 s. **Wrong guess:** that the unexplained half was mostly outside the stages | None |
| After its commit, INSERTs took up to 6 s, probably behind the 120 deletes that had waited for it | Each reservation paces its own waiters |
| The first D7 on an old window read 26 MB from the store for 19,009 residual rows | None |

### On 300 workers

The cluster had 4 coordinators of 8 cores and 48 store servers of 2. **Its hosts were overloaded:** the coordinators' steal time was 0.55 to 2.2 times their CPU time,
and they marked a worker as slow about 500 times each. The simulated store now limits a table to S3's initial 5,500 reads and 3,500 writes a second, which no earlier run had.

**COPY into 300 buckets was the first failure.** A COPY writes where it reads, and a writer's memory holds about 2.3 million of a day's 16 million rows. So it wrote 786,898 files of 7,600 rows
instead of 109,500. That took about 8 minutes, which is what the write limit allows for the files and their indexes, and the commit took another two. Warming, indexing and `OPTIMIZE` then competed for the read
limit: in three minutes, 2,900 of 109,503 rewrites committed, and no index. We abandoned that table. Warming now ends at its timeout if the table has never been scanned.

| Option | Outcome |
|---|---|
| Writers that spill, and write each partition once | Not built. It is the fix |
| A shuffle in COPY | Not built. Each writer would then fill its memory from all 365 days |
| `OPTIMIZE FULL` of the adopted table | Not tried. It runs 27 rewrites at a time with 300 buckets |
| **Adopt the files, and copy 25 days at a time with `INSERT ... SELECT`** | Used. It shuffles by partition, and each statement fits the writers' memory: 411 million rows in 45 s, in files of 54,000 rows |

Two such statements ran at a time. They took 38 to 135 s as indexing joined them, and left 114,258 files. The spanning indexes were complete 9 minutes after the last one.

| At 9d6db9ec, one run each | Plain | Buckets, replicated residual | Buckets, shuffled residual |
|---|--:|--:|--:|
| p50; p99 before the MERGE, ms | 42; 1,325 | 53; 12,829 | 35; 224 |
| D7 | Median of 911 | Mean of 1,277 in one window | Mean of 151 in one window |
| p50; p99 of the whole run | 64; 1,497 | Stopped before the MERGE | 42; 1,061, when it was stopped |
| MERGE, s | 122 | | Over 290 |
| Answers checked; wrong | 13,387; 0 | Not checked | Not checked |

**The residual is now shuffled above 32 workers.** One D7 spent 143 s of thread time on 11,127 residual rows, because all 300 workers fetched the same new files. Without a residual, it took 176 to 241 ms in the same minute.
Two things exaggerate the difference. Indexing still used the store's request limit in the second column, and the simulator gives each server a 48th of that limit, so one object got 115 reads a second.
The value 32 is only the size at which replication was last seen to help.

| Observation | Cause |
|---|---|
| The plain layout had three times the p99 of the runs with compact ids, and twice their MERGE time | Not isolated. D7 sends more bytes, the hosts were overloaded, and A2 no longer replicates `customers`, so it shuffled 3 to 6 billion rows for 23 to 77 s of each minute. No earlier release ran on these machines |
| That MERGE took 11 s for its prediction, 79 for its stages, 16 for warming, 8 for the deltas and 8 for the commit. One delete then failed with 40001 | The driver stopped retrying it. Not examined further |
| The bucketed MERGE had scanned 96% of the rows after 190 s, and 99% after 290 s, in 1,467 tasks | Probably the request limit: we had skipped the load's final read, so its columns were cold, and 114,000 files of 14 such chunks need 290 s. Idle workers that take over splits read them from the store too. Not confirmed |
| While there were 74 unmerged spanning indexes, probes timed out | Each lookup probes all of them |
| In a burst of 400 queries/s without writes, p99 was 1,888 ms and none was refused. Outside it, p99 was 370 ms. None of 7,103 answers was wrong | D6 and D7 use every worker |
| Four coordinators that restarted together answered after 23 to 24 s | Not profiled |

The history checker then ran for 270 s at `--rate 20` on an empty warehouse, with five faults: a kill of a coordinator and 30 workers, two partitions, a pause, and a restart of as many nodes with empty disks.
Its 13 workloads had no violation in 2,181 writes, 238 unknown outcomes and 8,130 `mixed` answers, and the longest gap between commits was 2.6 s. **The run failed: no VACUUM ended within the client's 30 s.**
One alone also took over 40 s afterwards. Every listing goes to one store server, which asks the other 47, and that server's CPU was saturated. We suspect the simulator, but did not show it.

So the answer to the second question is that buckets keep p99 near that of 30 workers only until the MERGE. A run on 1,000 machines would have added nothing.
The next steps are writers that spill, a MERGE that reads only the chunks of its rows, and a layout that serves both keys.
