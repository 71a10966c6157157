# The history checker

The simulation tests the log with fake nodes. Nothing checked what clients of real processes see while machines fail.
[The checker](../docs/testing.md) does, and was written from the promises, apart from the engine.

## Choices

- **List append instead of counters.** A counter with unknown outcomes needs a search for a serial order. A list of unique
  ids is its own order, so the check is linear in the reads and exact. The oracle of `mixed` does search, and is kept for
  its realistic statements.
- **A digest in every row.** Keeping the list in each of 150,000 rows would be too large. Row 0 has the list and all rows
  its digest, so four sums expose a stale, lost or doubled row.
- **Witnesses instead of a fault schedule for P7.** The checker does not know the faults, so any injector works. The price:
  it trusts `system.nodes`, and demands reads of changing tables only while commits succeed.
- **TCP proxies instead of network namespaces in CI.** They need no privileges. A hosts file for each JVM gives every pair of
  nodes its own proxy address.

## Does it catch bugs?

Two bugs were planted in the engine, each for 20 s without any fault:

| Planted bug | Violations |
|---|---|
| No freshness proof, and entries not pushed to peers | 196 of P1, 1 of P4, 4 wrong `mixed` answers |
| Validation finds no phantom | 495 of P4, 1 of P3. `mixed` alone saw nothing |

## Runs

Separate machines were 7 virtual ones with 4 cores each: 2 coordinators, 3 workers, the simulated store and the client.
The store always added 2 ms, refused 0.2% of requests, lost 0.2% of replies and delayed 0.01% by 2 s.

| Run | Faults | Result |
|---|---|---|
| 1. One machine | Partitions | Failed: a coordinator cut off from everything served no `last_known` read. The test was wrong: see below |
| 2. Separate machines, 260 s | 11 | No safety violation. 4 of P7: explicit-version reads |
| 3. Separate machines, 40 s, after the fixes | 2 partitions from the store | Passed. Longest gaps: reads 0.3 s, commits 1.1 s |
| 4. Separate machines, 30 minutes | 75 | No safety violation. 16 reports of P7, all from the checker's half-open connections |
| 5. Separate machines, 10 minutes | 19 | No verdict: the checker threw when it closed a connection that had been reset |
| 6. The same faults, at commit 78ff83d | 19 | Passed. 6,659 acknowledged writes; longest gaps: reads 12.5 s, commits 13.0 s |
| 7. Separate machines, 10 minutes, at commit 577a4b2 | 30 | Passed. 9,387 acknowledged writes; longest gaps: reads 1.1 s, commits 13.8 s |
| 8. Separate machines, 30 minutes, at commit 6c7fc44 | 69 | No verdict. 56,619 `mixed` answers were right, but the checker threw before its other checks |
| 9. Separate machines, 30 minutes, at commit 7475313 | 61 | **Failed:** the `mixed` oracle did not explain 2 of 50,180 answers. No other violation |
| 10. Separate machines, 50 s, at commit c3ffc20 | 1 | Failed: 426 audits got 0A000 |
| 11. Separate machines, 30 minutes, at about commit 18d4b7d | 54 | **Failed:** 96 refusals with 55000, and 1 of P7. No safety violation, and 58,242 right `mixed` answers |
| 12. Separate machines, 450 s, at about commit decb2cd | 12 | **Failed:** 2 refusals with 55000. No other violation |

Run 4 had partitions (one-way ones too), pauses of up to 40 s, clock jumps of +2 days and -3 hours, old and empty disks, and
power loss of single machines, of the store's, and three times of all at once. It checked 28,594 acknowledged appends,
4,158 unknown outcomes (most from connections that the checker drops on purpose), 72,736 fresh and 46,949 stale reads, and
found no orphan. No node exited by itself. The longest gaps were 12.1 s in fresh reads and 14.3 s in commits. On
surviving connections, 28 fresh reads were refused with 57P03 by a coordinator with neither proof, and 142 failed with
58030, nearly all while the store was down.

**Run 4 is not a pass, and has not been repeated at its full length.** Runs 5 and 6 repeat its last third, with one more
clock jump, and run 7 its first third. They include the workload of unique keys and ERASE, and the `mixed` oracle samples nothing.

In run 8, the start script took a reused process id for a running node, so one worker stayed down after its power loss. The
final VACUUM could not complete a purge without it (58030), and that exception hid the remaining verdicts. A final step or a
client that throws is now a violation of its own (`PlantedHistoryTest`).

Run 9 had 23 partitions, 11 pauses of up to 40 s, 7 kills, 5 clock jumps, and 15 power losses: three of the store alone and three
of all servers. Nodes came back with old and empty disks. It checked 31,650 acknowledged appends, 4,157 unknown outcomes, and 78,714
fresh and 50,379 stale reads. The lists, accounts, keys, batches, P7 and the listing of the store had no violation, and no node
logged an error. The longest gaps were 14.2 s in reads and 40.9 s in commits; the store was once paused for 40 s.

The two answers are the last two of the final table, read after all clients had stopped:

| Query | Rows that the oracle expected | Actual |
|---|--:|--:|
| The checksum of the last day | 109,795 | 109,897 |
| The row count | 217,244 | 217,577 |

**The cause is not established.** Either 333 rows survived a delete or were doubled, or it is a false alarm. The second is
likelier. The oracle accepted the checksums of the other 364 days, so under one state of its model both differences would be
equal. They are not, so either Wharf's count disagrees with its own checksums, or the model changes between those reads. The
search can do that: it may commit a DELETE with an unknown outcome, and can later postpone it past one read at a time, but has no
move that undoes the commit, and tries at most 90 moves for a scan.

The record that would decide this was lost: the machines were released before it was noticed that the client's files had not
been copied.

The same failure was then reproduced on DuckDB, run serially, in three of three seeds: only the last day's checksum and the row
count are rejected, and by different amounts. It takes a wrong guess that a DELETE committed, and over 30 later unknown ones, which use up the
90 moves. The search can now retract a guess, and `OracleTest` keeps the case. The verdict still comes from a complete check under one
order. This change to the oracle has had no second reader, and does not prove what happened in run 9. **No 30-minute run has passed.**

Run 11 had 19 partitions, 9 pauses of up to 40 s, 9 kills, 5 clock jumps, and 12 power losses: three of the store alone and three of all servers.
Its oracle verified the order that Wharf reported, and the symptom of run 9 did not recur. The longest gaps were 11.5 s in reads and 13.8 s in commits.
Run 12 was the first on separate machines with two-pass UPDATEs. The first check of those needed a read between two commits, and missed a planted
omission of the second pass. Equal counters caught it within 25 s.

Runs 11 and 12 acknowledged 42,855 and 10,218 writes, and run 12 checked 13,635 `mixed` answers. Their 55000 errors came from [a check that Wharf no longer has](bugs/key-outside-transaction.md).

At cf2eb97d, on one machine with 16 cores of its own, `LongHistoryTest` passed 30 minutes with 59 faults, 18,135 writes, 2,572 unknown outcomes and 30,120 `mixed` answers.
An independently written checker [failed on the same commit](bugs/orphans-after-store-pause.md), with five unexplained files and no lost write.

## Engine faults found

- **A prepared query failed for as long as its connection lived** after ALTER TABLE had changed a result type (run 10). Drivers prepare it again only if the
  0A000 names PostgreSQL's routine (`SchemaEvolutionTest`). The transaction that meets the change still fails, so the audit now casts its sum.
  That change to the checker has had no second reader.
- **A resumed coordinator served no fresh read for 5.8 s** after a pause of 40 s (run 11). Only a restart read the log in parallel groups. With
  groups for every reader (`CommitLogTest`), two such pauses in run 12 cost 1.9 s and 1.4 s.
- **Unrelated writes were refused beside the retry of an idempotency key** (run 11). [A logged claim](idempotency.md) removed most of them. The two of
  run 12 came during partitions, probably after a SET that no write followed. They were not traced, and are not fixed.
- **Explicit-version reads needed the store.** Any version but the newest was replayed from a checkpoint and the stored
  entries: up to 3 s with the store, and a 14.6 s gap without it. The last 64 snapshots now stay in memory, and older
  ones replay from the entries in memory (`CommitLogTest`).
- **A node cut off from the store waited for 10 s timeouts.** With one worker cut off, every uncached read took 3 s, until
  speculation. `RelayingObjectStore` now sends calls through the coordinators. It starts when the store has answered
  *no* call for 1 s. Hedging each slow call was rejected unmeasured: a saturated store would send all traffic of all workers
  to the coordinators. `HistoryTest` has a store that answers only one node.
- **A restart read the log one entry at a time,** and took 14 to 16 s. Groups of 64 are now read in parallel; the last
  restart in run 4 took 5 to 6 s.
- **A file that VACUUM had removed gave 58P01,** like a lost file (found by reading). It is 72000 now, unless the error comes
  while rows are being streamed (`MissingObjectTest`).
- **A file write in flight was not relayed.** On a coordinator cut off from the store, ten statements failed after 13.0 s each,
  and their reservations stalled writers on the other one. This was the 13 s stall of runs 4, 6 and 7. Files of up to 1 MiB
  are now copied, so they can take both routes (`StoreRelayTest`).
- **A displaced scan never went back to its owner.** On an overloaded machine, a worker missed one probe just as the store
  was cut off. Its scans moved to a worker without the data and waited 30 s, although it was back after 0.3 s: 29 reports of
  P7. A stage of one task has no median, so nothing straggled. After 2 s such a scan now also starts on its owner
  (`TaskRecoveryTest`).
- **A call on a half-open connection to the store waited 10 s** (found by reading), although the restarted store answered
  others. It is repeated once a call that started 1.5 s later has its answer. A store that is merely slow answers in order,
  and gets no extra load (`StoreRelayTest`).
- **A transaction whose own files VACUUM had removed got 58P01** if its snapshot was still retained (found by reading). It is
  72000 now (`MissingObjectTest`).
- **A worker that missed a purge kept the erased rows** on its disk for up to a day after it returned. A purge skips a worker
  that has been gone for 10 minutes, so that a lost machine cannot block it, and a restarted coordinator does not know a
  dead one at all. The committer now asks every worker each second whether it has missed a purge (`PurgeTest`).

## Faults of the checker

- Run 1 demanded the impossible: only workers cache data, so a coordinator with no worker and no store has none. The
  scenario now leaves it its workers.
- A power loss closes no connection. A probe that was in flight waited 30 s for its timeout, while other connections
  showed the restarted coordinator at work. That explains all 16 reports in run 4, at two power losses. The clients now send TCP
  keep-alives every second; the check and its limit are unchanged.
- The `mixed` oracle replays every ingested row for each read of the last day, and had not finished its first pass over
  run 4 after 5 minutes. It was patched in place to sample 1 in 20 of the dashboard scans that include that day, and found
  no wrong answer among those, or among all other reads. Since run 5, `mixed` ingests a tenth as often, and nothing is sampled.

## Review of the changed tests

By a reader who wrote neither the engine nor those changes.

| Change | Verdict |
|---|---|
| An isolated coordinator keeps its workers | Accepted. No node that it reached had the data, which is P7's stated limit. A fully isolated coordinator must still give no stale answer, so the long run keeps that fault |
| TCP keep-alives | Accepted. A hung coordinator's kernel still answers them, and 60 unanswered ones outlast the reply timeout, so they end only connections whose peer has restarted |
| A tenth of the ingest | Weaker, and replaced. Reverting it failed: the rewritten oracle had not checked a synthetic 30-minute history at the full rate, with an eighth of the reads, after 4 CPU-minutes. `BatchWorkload` now inserts at the full rate into a table of its own, with an exact check of P1 and P2 |
| The kill test of commit bf07e2f | Accepted. It only adds cases and assertions |

The same review compared the checks with the promises. P1 to P8, idempotency keys, `unique_key` and ERASE are covered.
Stored key sets were not reached, so the large MERGE's source now has 280,000 keys in six overlapping files. Spanning
indexes are probed on two tables. Privileges, drains, backups and the contents of a purged store have only their own
tests, without faults under load.

## Flaky tests

- `TableKeysTest` paused "the next Parquet write", expecting its MERGE. With 5 s between arming the pause and the MERGE, it
  caught the compaction of an earlier test's tombstones, and failed as reported. Pauses now ignore earlier tables, and the
  delayed test passes.
- `HistoryTest`'s step "restarted nodes" took 10 to 29 s at a load average above 60. In the one slow case that was traced, 15 of
  25 s went to the coordinator's start. The only calls that reached the 30 s reply timeout in a later run were OPTIMIZE and VACUUM, which
  that step does not wait for. The 30 s seen on an idle machine were not reproduced.
- A Netty `RejectedExecutionException` was once reported at a start-up, and was not reproduced. The one that was found in a
  log is a warning about a connection that a test's node accepted while it was closing.

## Still slow

- While the whole store is down, reads of files that no worker has cached wait or fail.
- The short run takes 74 s on a busy 32-core machine and 150 s on two shared cores, much of it in cold JVMs.

The simulated store served 17,000 ranges of 4 KiB a second, or 0.95 GB/s in ranges of 1 MiB, to one `curl` with 32
connections on a loaded machine. It has not been measured with several shards.

## Upserts, buckets, domains and views

A comparison of the checker with the manual found that it sent no `ON CONFLICT` and no driver batch, and had no bucketed table or erase domain. Its comparison of views with tables would also have passed if no view had
ever been used. The new workloads are in [docs/testing.md](../docs/testing.md#the-history-checker). Six bugs were planted in the engine, in three runs of `HistoryTest`:

| Planted bug | Reported by |
|---|---|
| A view skips a delta that is still being computed | The streams' model 49 times, the comparison with the tables twice |
| A bucketed scan omits the files without a bucket | The bucket audits, 55 times |
| A table that joins a domain keeps its erased rows | The domain audit, 104 times |
| `ERASE FROM DOMAIN` skips one member | The domain audit and the reads of past versions, over 250 times |
| A read does not wait for the coordinators' reports | The read after each write, 39 times, and the list reads |
| A batch runs its rounds in reverse | **Nothing at first:** the only upsert with several rounds was an addition, which commutes. With an operation that does not, the streams' model, 397 times |

At 0156631e, with a store of 20 ms reads and 50 ms writes, 2 coordinators and 4 workers on a busy machine, the checker passed 990 s with 33 faults, 13,802 writes of lists, 1,545 unknown outcomes and 20,080 `mixed` answers.
That run still had the commutative upsert.

A run of 600 s with 3 coordinators, on the first version of the removal of lost coordinators, **failed** with 32 violations of P7 and no other. In the four periods that were examined, single probes took 5 to 15 s and then succeeded.
The machine had a load average of 100 to 260 on 32 cores, and the run committed at a fifth of the earlier rate. Starvation is the likely cause, but the record does not prove it.

Two more runs with 3 coordinators, at about 83e30388, also **failed** on P7 alone. One of 960 s had 11 violations in 19 faults, at a load average of up to 190. They lie in three periods:

| Period | Observation |
|---|---|
| The 15 s after all nodes had restarted | Probes took 7 to 9 s and succeeded, while the nodes warmed up |
| Two of three workers were down, 6 s after another restart of all nodes | Probes took 14 and 22 s and succeeded |
| A one-way partition of a coordinator, a worker and the store | A probe on that coordinator failed after 6 s with 53200, because a node's heap of 1 GiB was nearly full. This is unexplained |

The other, of 480 s, had 5 violations in 13 faults, on 16 cores of a machine whose other 16 were generating files. Its record was not kept. So starvation by other programs may not be the whole cause.

[The causes were found later](restarts.md).

## Thirty minutes with three coordinators

After [the fixes for restarts](restarts.md), `LongHistoryTest` **passed** its one run of 1,800 s at 6434a52c. It had 3 coordinators, 4 workers instead of the default 8, and a store of 20 ms reads and 50 ms writes.
It ran on 20 vCPUs of its own, while another fault check used the machine's other 12.

There were 62 faults, among them 8 kills of all nodes, 8 restarts with empty and 8 with old disks, and 22 partitions. No workload had a violation in 23,480 writes, 3,007 unknown outcomes, 135,011 probes and 53,667 `mixed` answers,
and the store had no orphan. The one later change of the engine, dab1df21, affects only plans for more than 32 workers.

```sh
bin/maven -pl wharf-tests -am test -Dtest=LongHistoryTest -Dwharf.history.seconds=1800 -Dwharf.history.coordinators=3 \
  -Dwharf.history.workers=4 -Dwharf.history.readMillis=20 -Dwharf.history.writeMillis=50 -Dwharf.history.checkerHeap=8g
```

On 10 vCPUs the same test had failed with reads of 5.1 to 6.2 s, so P7's margin after a restart of all nodes is still small. [A run on 300 workers](buckets-on-many-machines.md#on-300-workers) failed for its VACUUM.

## A failure of the short run on an overloaded machine

At df163e5d, `HistoryTest` **failed** in a full test run that shared its 32 vCPUs with a long `SequenceTest`, at a load average of up to 269. No full-table UPDATE succeeded within the test's time, so its checks never ran.
Of 12 attempts, five met a killed coordinator, five got 40001 and two 72000. The three that were logged took 11 to 17 s, had no reservation, and spent 5 to 7 s waiting for their views' deltas.
So that wait lengthens the time in which a write of this size can lose a conflict. Neither the test nor the engine was changed. Skipping the wait for a write without a reservation was not tried.

At 357dec6d, it **failed** again beside other test runs, at a load average of about 200: no audit found an automatic view that covered a partition. The view existed, but its deltas took up to 44 s,
and some lacked a data file that had been deleted meanwhile. That the load was the cause is likely, but not proven. One further run on later code, at a load average of 239, passed with 57 such audits. The test was not changed.

## Contended upserts

Each upserted key had one writer, so no second run ever failed, and the checker missed [partial commits](bugs/failed-second-run-commits-part.md). `ContentionWorkload` commits a conflicting
write in the middle of each transaction, from the same thread, so it depends on no timing. JDBC's batches send Close before a further Parse, which avoids that bug. `ReparsedBatch`
therefore uses the driver's query executor to send psycopg's sequence.

Each row is one run of `bench history --rows 20000 --duration 25` without faults, on a build with one fix undone. All exited with 1.

| Undone | Violations |
|---|---|
| The transaction keeps a failed second run | P1: 9 acknowledged transactions have no receipt |
| Only upserts and inserts without external input run again | P1: 9 acknowledged transactions have no receipt, since they read the replaced file |
| Only the exclusion of UPDATE | P4: both writers of one row have committed, at least 10 times |

## Causes of failures

The checker accepted 40001, 53xxx, 58030 and 72000 at any time, so a false conflict could not fail it. `CauseChecker` now requires [a cause in the record](../docs/testing.md#what-it-checks).
It takes the tables from each statement's text, and the rows from the workloads of lists and accounts. The other workloads have a writer at nearly all times, so for their writes the check is weak.

Passing the faults to the checker was rejected: in both tests they follow each other without a pause, and a user injects them by any means. The checker infers them from its probes.

`HistoryTest` passed with 349 conflicts. In 260 s of `LongHistoryTest` on 3 workers, each of 1,249 conflicts, 40 expired snapshots and one 58030 had a cause. That run **failed** with one report of P7:
after a pause of 40 s, a coordinator answered no fresh probe for over 5 s, at a load average between 60 and 210 on 32 cores.
