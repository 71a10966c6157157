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
