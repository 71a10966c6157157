# Bucket slices

## Problem

D7 counts distinct sparse ids, and its 80th percentile is the dashboards' p99. On 100 idle one-core workers it took 300 to 500 ms, and on 300 under load 744 ms in the median. D6 took 131 and 276 ms.

| One D7 with the mean filter | Each worker | How it was counted |
|---|--:|---|
| Rows scanned; values that pass | 770,000; 190,000 | 14 of 365 days, a quarter of the weights |
| Bytes sent at the first level | 1.1 MB, or 5.8 a value | 5 bytes of a value, and a header of about 30 for each of 5,105 sets |
| The pool's CPU time in its three stages | 16, 6 and 3 ms | Traces of 300 workers |
| Kernel and tunnel | About 45 ms | 11% of a core for 10 MB/s in both directions, and two levels |
| Each round over 300 workers, without any work | 68 ms; 116 at p80 | Bare sockets on the same machines, of which some are always descheduled |

Bare sockets needed 265 ms for 25 ms of work and two levels of 1.1 MB, and 94 ms for the work alone. **So no implementation of that shuffle reaches 150 ms. One round without a shuffle can.**

## Options

| Option | Outcome |
|---|---|
| Tighter codes | Not built. The entropy of 38,000 values among 10 billion is 19 bits, so the bytes fall by at most 2.4x, and the three rounds remain |
| One level | Not built. Bare sockets took 586 ms for it on 300 workers, against 265 for two |
| Consumers that start with their producers | Not built. It saves two dispatches, but each level still waits for its slowest sender, and nothing could be hedged |
| Cache only the key by bucket, and send bitmaps of the matching rows | Not built. It needs no deleted rows and a tenth of the bytes, but keeps the rounds |
| **Cache the scanned columns of each file by the bucket of the key** | Chosen. D6 and D7 become one round |

[The first study](two-level-exchange.md) had rejected the last option for three reasons.

| Objection | Answer |
|---|---|
| Every worker must follow every delete | A slice has the positions of its rows. A task carries the few positions since the load, and one worker in N finds its own among them. A large change is divided by the file's replica |
| An update invalidates a partition | The unit is the file, which never changes. New files take the residual exchange that declared buckets already had |
| After the MERGE all partitions are shuffled again | Only its new files and its deleted positions move, which are about 1% of the rows each |

## Decisions

- **Workers get no descriptors of the files.** At 2 KB each, 12,000 files on 300 workers are 7 GB from each coordinator. A task names a file by its id and deleted count, and only the replica resolves it.
- **A load is an ordinary scan that discards its rows.** So there is one path for loads, evictions, restarts and hedges, and one new request. The coordinator's record of the loads decides only the plan.
- **The replica divides a file once for all buckets,** and keeps the pages in a small LRU cache. Reading each bucket by position needs no such memory, but reads the whole column N times if it is only on disk.
  The node's other caches admit by frequency, and could refuse the pages with the same effect.
- **The coordinator scans the inline files.** Each ingested file would otherwise go to every worker from every coordinator, or add a round over most workers.
- **Wide integers are packed by bits.** By calculation a row of D6 and D7 then takes 13.4 bytes instead of 19.2. The ordinary cache keeps whole bytes, because its filters are vectorized.
- **A frequent key limits the coverage.** The most frequent customer has 0.7% of the rows, so one of 300 workers holds three times the mean. Spreading such keys needs a second plan for them, and a list on which
  all coordinators agree. It was not built.
- **A slow owner keeps its task,** which is hedged only to a current second copy. Another worker would first fetch about 10 MB.

Two faults of the first version were found by reading. A task's set of one group could not spill, so large sets are now split by range as in the shuffle. And after one failed fetch every worker read the same file from the store.

## On 100 one-core workers

Each figure is from one run of `mixed`, whose build also had the other changes of its day. The MERGE starts at second 60.

| Milliseconds | c79f1518, no slices | 37f133fc | 4b686e66 | 810ae3ae |
|---|--:|--:|--:|--:|
| Dashboard p99 before; during the MERGE | 655; 765 | 175; 328 | 186; 333 | 190; 221 |
| After the MERGE | | 2,970 | 806 | 316 |
| The whole run, without its burst | 653 | 2,029 | 395 | 218 |
| A burst of 400 queries a second | 2,718 | | | 2,900 |
| p50 of D6; D7, with the burst if there was one | 133; 406 | | 71; 124 | 85; 133 |
| D6's stage before the MERGE: half; 90%; all of its tasks | | 20; 26; 43 | 20; 27; 47 | |
| The same of D7 | | 36; 47; 76 | 36; 51; 88 | |

Bare sockets on those machines took 54 ms for one round with 25 ms of work, and 67 at p80. A worker sends 0.2 MB/s instead of 5. The whole table has slices, in 93% of the budget.
**The target of 120 ms is missed.** Two fifths of a stage's time are the wait for its last tenth of tasks, and in half of the stages the last one is a hedge.

The first version was right in tests on one machine, and made the p99 after the MERGE three times worse than no slices. Its **wrong guesses** were all that a task may fetch what it lacks:

| Guess | What happened | Now |
|---|---|---|
| A query can fetch the deleted rows of a large change | Every task waited for the slowest replica, and no hedge could avoid it | Such files are residual until they are loaded |
| Loads can wait in the background | Queries shuffled meanwhile, which took the CPU from the loads | Loads that queries need have their priority |
| A slow owner's bucket should move, and a hedge may start cold after 250 ms | The substitute fetched from every replica, which made more workers slow | Only current copies take hedges |
| After the loss of a zone, substitutes can fetch the lost buckets | Stages took up to 64 s | The stage starts again as a shuffle |
| Second copies can be refreshed last | One worker at a sixth of its speed held every query for 1 to 2 s, for 4 s after the MERGE | The most used files get both copies first |

Only 810ae3ae has the last two changes.

## Hedges

In the traces of D6's second scan on 300 workers, three quarters of the tasks had ended after 31 ms, and the last after 105. In 70% of the stages the last one was an original attempt. About a tenth of the tasks stall,
and the budget was 5%. These figures are **simulated**, by `LoadComparison.printSharedHosts`, with one seed:

| One round on shared hosts: p50; p80, ms | 100 workers | 300 workers | 100 workers, overloaded | Extra work, not overloaded |
|---|--:|--:|--:|--:|
| A budget of 5% | 104; 133 | 120; 156 | 224; 304 | 4% |
| **A winning hedge returns 0.8 of its token** | 86; 111 | 99; 123 | 240; 317 | 8% |
| No budget | 71; 95 | 97; 120 | 285; 373 | 10% |
| No budget, and a second hedge if the one around a silent relay is late too | 73; 92 | 96; 119 | 259; 325 | 10% |
| That, with a delay of 1.2 medians | 66; 89 | 93; 117 | | 14% |
| No budget and no relays | 55; 78 | 90; 109 | | 5 to 7% |

**Wrong guess:** that hedges start too late. Neither a shorter delay nor a second hedge gained more than a few percent, and both were dropped.

## What remains

- Slices are refreshed after a large change has committed, so queries shuffle for a few seconds: about 27 of them with 4b686e66, in 500 to 900 ms. Loading before the commit, as the cache warming does, would avoid that.
- A load ends with its slowest worker, and no query uses its files before that.
- By calculation, the most frequent key leaves a third of the table without slices on 300 workers.
- The shuffle that queries fall back to is unchanged. The burst gained nothing.
- A key has one set of hot columns. Queries of further columns can make its files too large to divide, and then all of its queries shuffle.
- A query counts toward a load even if a view answers it, so such slices take cache and are not read. No automatic view is built for a plan that reads slices.
- A test runs queries beside a purge, but none forces a load to fetch from a replica that the purge has yet to reach.
