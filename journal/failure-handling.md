# Failure handling

The scheduler, SQL sessions and maintenance had no tests of their own. They were reviewed against P1 to P8, and then tested
through the PostgreSQL protocol. All figures are from one 32-core machine with a directory store, 2 coordinators and
3 workers of 4 threads. The machine was shared, with a load average between 45 and 95, so the times are upper bounds and the
comparisons are rough.

## Fixing an interleaving

Signals sent to processes hit a statement at a random point: at 1.2 million rows, the MERGE can end before the
signal. So most tests run real nodes in one process, and pause a chosen call to the store. A paused write of a position map
is a prepared compaction. A paused write of a data file proves that the upstream stages have finished, so killing that
worker loses exchange output which other tasks have consumed.

To check that this can fail, every stage was declared repeatable. The MERGE from a `random()` source then left 103,218 rows
with 100,000 distinct ids, and the test failed. The variant with `ORDER BY random() LIMIT` did not detect that bug.

## Faults found

| Fault | Fix |
|---|---|
| A statement with an idempotency key committed by itself, to report the first run's row count. That split an implicit transaction, and its later statements had no key. | The key covers the transaction. A rerun that races the first run reports its own count. |
| A cancel request did not end a wait for a reservation, and `statement_timeout` was ignored there if `lock_timeout` was set. | The wait polls the statement's cancellation. |
| Under `SERIALIZABLE`, a statement pinned its snapshot before it reserved, so the reservation did not protect it. | An unused snapshot is replaced after the reservation. |
| A client that sent Parse, or no Sync, and then idled renewed its reservation forever. A long COMMIT let its own expire. | Only a running statement or commit renews. |
| A rewrite or fold waited 10 s for a paused worker and then failed. Any failure ended the round for all tables. | They move to another node as tasks do, and fail one at a time. |
| A sort that did not fit in memory failed in every round. | The files are merged in their own order. |
| Folds waited for the rewrites of all tables. | They have their own loop. |
| An unreachable node was reported as 08006, on which drivers close the connection. | 58030. |
| A worker that was cut off from its peers blamed each producer in turn. No test covers this one. | Its task moves after the second loss. |

Resuming a result stream on another node was rejected: row order differs between attempts, so it would need every large
result to be stored first.

## Contention

10 s for each line, on 16 cores.

| Writers | Commits/s | Fewest commits of a writer | Most retries of a statement |
|---|--:|--:|--:|
| 50 on disjoint rows, beside 53 runs of OPTIMIZE | 346 | | 0 |
| 5 on 10 rows, half of all statements on one | 146 | 269 | 1 |
| 50, likewise | 147 | 23 | 1 |
| 200, likewise | 149 | 5 | 1 |

No update was lost. Goodput is flat because retries queue behind each other's reservations instead of racing.

## The MERGE beside privacy deletes

The `standard` MERGE (2 million corrections, 200 million rows) ran 20 times on one table, beside 4 connections that delete
customers with a corrected row and 4 that delete others. It committed on its first attempt in 20 of 20 runs, in both series
below. In every run, each of the 4 overlapping connections waited and retried once, and no other delete was refused.

The other deletes did not keep their latency at first. Each check against the reservation sent its 2 million keys to every
worker, which decoded them and built a lookup table. Now a task names the stored key set, and workers keep it decoded.
The series ran one after the other, on builds that differ in other commits too. Medians over the 20 runs, with ranges:

| Key set | Other deletes before the MERGE, p50 | During it, p50 | During it, slowest | MERGE |
|---|--:|--:|--:|--:|
| Sent with each check | 44 ms (34-105) | 262 ms (177-526) | 791 ms (495-2,279) | 5.4 s (3.6-16.0) |
| Cached on workers | 40 ms (26-196) | 86 ms (61-204) | 337 ms (180-1,411) | 2.7 s (2.0-16.6) |

To find the cause of the remaining factor, four connections deleted other customers with `lock_timeout = '1ms'`, so that any
wait for the reservation would fail. None of over 3,000 deletes did, while an overlapping one got 55P03 in every round. The
phases below alternated five times after a warm-up round, at commit 7475313 on 10 overloaded cores of a shared machine. Each had
about 500 deletes, and every MERGE was rolled back.

| Beside the deletes | p50 | p90 |
|---|--:|--:|
| Nothing | 18 ms | 68 ms |
| The MERGE's reservation, with its transaction in `pg_sleep` | 21 ms | 30 ms |
| The MERGE, on a copy of the table | 31 ms | 59 ms |
| The MERGE | 49 ms | 152 ms |

So they never wait for the reservation, and the check alone costs 3 ms. Sharing the cores costs 13 ms. The other 15 ms appear
only with both, probably because the check's tasks queue behind the MERGE as well. The deletes do not keep their latency.

## Losing a node

A worker was killed 7.3 s into a `standard` MERGE on cold caches, which ended at 10.1 s. One was paused 3.3 s into another,
which ended at 5.9 s. Both gave the expected rows, and after collection the listing equalled the reachable set.

Under `mixed` on 2 million rows, a probe on a surviving connection committed and queried every 50 ms, and saw no error.
Three runs each:

| Killed | Slowest commit | Slowest query |
|---|--:|--:|
| a worker | 585, 367, 539 ms | 592, 673, 613 ms |
| coordinator 0 | 219, 284, 219 ms | 265, 205, 623 ms |
| coordinator 1 | 219, 188, 435 ms | 134, 154, 330 ms |

The first runs with a killed coordinator were not verified, because the driver tried only one URL for a new connection.
In the second, all answers were right and no statement failed, but only 45 of 69 writes were acknowledged: the driver does
not resend a write that it sent on a dead connection. So the test requires the write rate only when a worker is killed.

A review found that weaker: with a killed coordinator, nothing bounded the write rate or the backlog of reads, and the driver
retried a connection error on the surviving coordinator unseen. The lease holder was not controlled either. Now the test reads
the lease holder from the log, and kills each coordinator a second time while the driver uses only the other. Those runs
require the write rate and no connection error. One run each, on 10 cores of a shared machine:

| Killed | The driver's connections to it | Slowest commit | Slowest query |
|---|---|--:|--:|
| a worker | | 1,133 ms | 1,072 ms |
| the lease holder | half | 300 ms | 635 ms |
| the lease holder | none | 381 ms | 444 ms |
| the other coordinator | half | 332 ms | 93 ms |
| the other coordinator | none | 172 ms | 97 ms |

A killed process resets its connections at once; a machine that loses power is noticed only after a timeout.

All of `ClusterUnderLoadTest`, with the kills, passed again at commit 7475313 on 2 million rows. The slowest commit took 1,280 ms.

At commit ccf4555 the `standard` MERGE again committed on its first attempt in 20 of 20 runs, in a median of 2.4 s, and survived a killed and
a paused worker. Over those runs, the other deletes' median p50 was 32 ms before it and 36 ms during it (22 to 316), on cores that the test suite shared.

At commit 18d4b7d, on an idle virtual machine with 8 cores, the run with a killed worker failed its own precondition. The MERGE succeeded, but the
test asked whether it was still running only after it had noticed the worker's exit. It now asks directly after the signal, as it
does for a pause, and passed at commit 7951079. That change to the test has had no second reader.
[The guarantees](../docs/guarantees.md#tests-at-full-size) have the figures of these runs.

## A later run at full size

These results are from one virtual machine with 8 cores, which ran 2 coordinators, 3 workers, a directory store and the clients. Each line is one run of `ClusterUnderLoadTest`.

| Load | Result |
|---|---|
| 50 writers of disjoint rows in the same files, beside continuous OPTIMIZE, for 20 s | 3,864 commits and 32 runs of OPTIMIZE. No statement was refused, and every snapshot had the right totals |
| 5, 50 and 200 writers of 10 hot rows, for 20 s each | 174, 203 and 235 commits/s. No update was lost, no statement needed a second retry, and each of the 200 committed at least 18 times |
| A MERGE of 2 million corrections into 200 million rows, beside 8 connections that delete customers | It committed on its first attempt in 20 of 20 runs, in a median of 2.8 s (1.7 to 17.6). No overlapping delete needed a second retry |
| The other deletes of those runs | None was refused, but they slowed: their p50 was 37 ms before the MERGE and 48 ms during it, as medians of the runs. The slowest took 1.2 s |
| A worker is killed, or paused, while that MERGE writes | It succeeded in 7.9 s and 9.3 s. No row was doubled, and collection left exactly the reachable objects |
| A worker, the committer or the other coordinator is killed under `mixed` on 2 million rows | No statement failed on a surviving connection. The slowest commits took 417, 265 and 134 ms |
