# An independent check of the promises

## Problem

The [history checker](history-checker.md) was written beside the engine, so both can share a wrong assumption. A model that had written none of Wharf listed the promises from the requirements and the manual,
and wrote a second recorder and checker. It did not read the first checker's source, and took only the text of one notice from the engine's. The scripts are in [`wharf-tests/src/test/promises/`](../wharf-tests/src/test/promises).

**Its one run of 30 minutes on 6434a52c passed all 24 checks under 132 faults.** No run has found a wrong answer or a lost write. [Shorter runs](#earlier-runs) found a slow restart, and read gaps of up to 5.7 s.

## The promises

Each must hold while nodes are killed, paused, cut off, or restarted with an old or empty disk. All assume a store that keeps what it has acknowledged and honours conditional writes.
P1 to P8 are those of [the guarantees](../docs/guarantees.md).

| Promise | Its stated limits | Check | How |
|---|---|---|---|
| P1: an acknowledged write survives, and every later query sees it on any coordinator | Not in past versions, pinned snapshots or `last_known` | `ledger_real_time`, `write_outcomes` | Every read has each transfer that was acknowledged or read before it started. Each acknowledged INSERT is in the final table of each coordinator |
| P2: a write is applied entirely or not at all. After an error other than 08007, it is not applied | A lost connection leaves it unknown | `ledger_snapshots`, `write_outcomes` | A transfer changes two balances and adds a row to another table. No refused write appears, and no unknown one twice |
| P3: a query reads one snapshot of all tables | 72000 if it was collected | `ledger_snapshots` | The 200 balances equal the sum of exactly the transfers in the same result. All results form one chain |
| P4: statements behave as if they ran one at a time | SELECTs are validated only with a pinned snapshot | `shipment_writes`, `serializability` | Row counts and contents equal a serial replay of writes that do not commute. Transactions that insert `count(*)` leave 0, 1, 2, ... |
| P5: a MERGE with two source rows for one target fails | | `merge_cardinality` | It never succeeds, and changes no balance |
| P6: compaction and reclustering change no result, and lose no change | Row order | `buckets` | Lookups, joins and groups by the bucket key equal the model while the number of buckets changes and `OPTIMIZE FULL` runs |
| P7: reads continue in a partition | Not on a coordinator that reaches neither the store nor a peer. The data must be readable | `read_gaps`, `errors` | No coordinator goes 5 s without a fresh read, except while it is down, paused or isolated, or the store is down |
| P8: a retried task duplicates no row | | `shipment_writes`, `shipment_versions` | A digest of all rows equals the model |
| Reported versions order all commits | | `version_order` | They follow real time, and no position is used twice |
| A transaction with an idempotency key is applied once, and `RESOLVE` is final | One transaction for each key; 7 days | `idempotency_keys`, and all models | Unknown outcomes are retried or resolved on any coordinator, and 5% of acknowledged ones are repeated. All replies agree |
| No snapshot has a unique key twice | NULLs | `unique_keys` | Two clients insert one key at the same moment |
| An upsert batch is atomic, and keeps each key's order | It may get 40001 | `upsert_batches`, `shipment_writes` | Concurrent batches overwrite 40 rows, which never mix or go back. Adding batches equal the model |
| After ERASE, no new transaction sees the key, in any version, and no write, RESTORE or REVERT brings it back | Earlier cursors and snapshots; a coordinator that is cut off | `shipment_versions`, `erase_domain` | MERGEs and INSERTs keep supplying erased keys. Present rows, past versions and `table_changes` equal the model |
| `ERASE FROM DOMAIN` changes all members in one commit | Copies outside the domain | `erase_domain` | One query reads both members |
| Once a batch is `purged`, no stored object holds its rows | Backups, exports, other tables | `purges` | Every file of the store is searched for each person's 16 random bytes, which a view also groups by. The search must find live persons |
| A view gives the table's answer | Stored views | `views` | Queries on two declared views and on automatic ones equal the model at their snapshot |
| A large result is complete after a lost worker | The spool limit; `RETURNING`; stages that cannot be repeated | `large_results`, `errors` | About 50 MB are read slowly, by a cursor or `COPY TO STDOUT`. A worker's fault may not fail them |
| An export with `_SUCCESS` has each row once | Files can remain without it | `exports` | Directories and S3 prefixes are read at once, and again about 30 s later |
| A committed change and its audit record exist together | Other records can be lost for 10 s | `audit_log` | Each ERASE, GRANT, REVOKE, ALTER POLICY and CREATE TABLE has its one row, also after an unknown outcome |
| The newest privileges and policies apply, also to past versions and pinned snapshots | A started query continues. An isolated coordinator uses the roles that it last knew | `access` | Each change gives another result, which must be one from between the query's start and end |
| A backup beside writes is one snapshot, and `restore --erasures-from` repeats later erasures | No history | `backups` | Backups are updated under faults, restored and queried. Three sets of tables equal their models |
| Another coordinator takes over, and a node's loss fails only its own sessions | Commits may stall in a partition. No time is stated | `commit_gaps`, `errors`, `processes` | No coordinator goes 10 s without a commit. No node exits by itself, and each becomes ready |

## Method

`record.py` runs 3 coordinators and 6 workers in 3 zones, and the simulated store with reads of 20 ms and writes of 50 ms. The store refuses 0.3% of the requests, and loses as many replies.
Each process has its own network namespace, and a partition drops packets silently. Clients are never cut off, so they keep asking a coordinator that is. The nodes have 2 threads, heaps of 2 GiB or 1,500 MiB,
and `--warm-up 0`. There are 38 client processes, and the largest table has about 600,000 rows.

A fault starts 2 to 5 s after the last one's nodes are ready, and lasts 0.5 to 12 s. The 32 faults of a cycle kill, drain, pause or partition a worker, a coordinator, the leader, a zone, the store, all coordinators or all nodes.
A partition is total, from the store, from the peers, or one-way. In five of them, a second fault hits another node during a first one of 18 s. A restarted node gets its own disk, an older copy, or none.

The checks of the ledger, of the final tables and of the upserts use only the clients' clocks. The other models replay the commits in the order that Wharf reports, and `version_order` checks that order against real time.
That is far cheaper than a search, and a false order would show as a wrong result.

`corrupt.py` plants 32 violations in a record, one at a time, with at least one for each of the 24 checks. All were detected. A check that examines nothing fails too.

## The final run

```sh
python3 wharf-tests/src/test/promises/record.py DIR --seconds 1800 --seed 39
python3 wharf-tests/src/test/promises/check.py DIR
```

It ran once, from a clean build of 6434a52c, on 12 of the 32 vCPUs of a virtual machine. Other programs ran beside it, and the machine's load was 28 to 162.
The engine changed once afterward, in dab1df21, which affects only plans for more than 32 workers. This run does not cover that change.

| Measure | Value |
|---|---|
| Faults | 132: 46 kills, 6 drains, 28 pauses and 52 partitions. Four kills were of the store, four of all coordinators and three of all nodes |
| Restarted nodes | 90: 38 with an empty disk, 25 with an old one and 27 with their own |
| Requests | 112,400, with 234,901 statements. A request is a statement or a whole transaction |
| Acknowledged commits | 41,683. The keyed ones include 267 MERGEs of about 28,000 rows, 1,025 erasures, 125 RESTOREs and 126 REVERTs |
| Unknown outcomes | 551 requests lost their connection, and 2 got 08007 |
| Idempotency keys | 657 repetitions of a committed key, and 174 uses of `RESOLVE` |
| Errors of faults | 279 times 57P03, all on an isolated coordinator, or while the store was paused and the leader killed. 7 times 58030: six purges, and a read on an isolated coordinator |
| Succeeded although a worker's fault began meanwhile | 39 large results, 10 exports, 20 runs of `OPTIMIZE FULL` and 81 writes of the large table |
| Sampled plans | 836 used a declared view, 646 an automatic one and 52 the buckets |
| Purges | 28 searches found none of 428 purged persons, and all 84 live ones that they looked for |
| Backups | All 30 were restored and matched. The final `verify` found no damage |
| Longest gap between reads | 2.9 s, after a zone's partition healed |
| Longest gap between commits | 6.1 s, after a restart of all nodes |
| From a coordinator's start to `/ready` | A median of 14 s, and at most 23 s. The gaps do not count this time |

| Check | Examined | Check | Examined | Check | Examined |
|---|--:|---|--:|---|--:|
| `ledger_snapshots` | 16,811 | `upsert_batches` | 3,431 | `purges` | 831 |
| `ledger_real_time` | 16,811 | `shipment_writes` | 3,326 | `backups` | 61 |
| `write_outcomes` | 70,245 | `views` | 14,920 | `audit_log` | 8,460 |
| `version_order` | 133,103 | `buckets` | 7,503 | `access` | 7,818 |
| `idempotency_keys` | 13,315 | `shipment_versions` | 705 | `errors` | 112,400 |
| `serializability` | 10,956 | `large_results` | 155 | `read_gaps` | 13,775 |
| `merge_cardinality` | 478 | `exports` | 710 | `commit_gaps` | 12,876 |
| `unique_keys` | 15,861 | `erase_domain` | 2,226 | `processes` | 193 |

The nodes logged six lines of the level ERROR, all about an executor or a connection pool that had been shut down.

## Earlier runs

These had 8 cores that other programs shared, on a machine with a load of 40 to 150. None found a wrong answer or a lost write.

| Seconds | Faults | Requests | Result |
|--:|--:|--:|---|
| 60 | 2 | 2,786 | **Failed,** at 261a5f32: read gaps of 5.0 and 5.4 s, as the load began and a worker was killed. The first included the recorder's own pauses to copy disks, which now precede the load. The second is unexplained |
| 300 | 7 | 22,855 | **Failed,** at 261a5f32: two coordinators that restarted beside writers accepted clients only after 122 and 90 s. Stack dumps of a repetition showed `CommitLog.readToTail`. 6b77e2a4 had [just fixed that](restarts.md#a-start-that-never-reached-the-logs-tail) |
| 420 | 21 | 18,461 | **Failed** by an error of the recorder. It asked `/ready` again after a 200, and took one other answer for a node that never started |
| 600 | 36 | 32,032 | Passed |
| 480 | 32 | 23,902 | Passed, with mostly overlapping faults |
| 370 | 33 | 30,898 | Passed, with faults of workers only |
| 600 | 33 | 33,867 | **Failed** by an error of the recorder: two paused nodes exited with code 129, and one coordinator then served nothing for 44 s. See below |
| 100 | 5 | 879 | **Failed,** at 72f8a606, with three kills of all nodes: one coordinator answered no read in the 5.7 s after its `/ready`. Its first query was still running, on cold JVMs, when the next kill came |

In the run with code 129, the shell that had started the recorder exited at 05:42:02.712, and the two paused nodes logged `draining` 10 and 22 ms later. A stopped `sleep` process gets the same SIGHUP without Wharf.
The nodes now run in their own sessions.

In the second run, `restore --erasures-from` also refused a table, because a purge had ended the history that proves that no erase key was assigned since the backup. [That is documented](../docs/backup.md#what---erasures-from-needs).
The recorder now passes `--allow-unproven-erasures`, and the check still requires every erasure to be applied.

## Not covered

- **Orphans,** the second half of P8. The history checker counts them.
- **Nodes' caches after a purge,** and values other than the searched column. An old disk that returns under the same path is outside that promise.
- **Separate machines, power loss, clock jumps, slow disks, Amazon S3 and MinIO.** A killed store keeps the operating system's cache. No node lost its proof of exit, so `declare-stopped` was never needed.
- **Scale.** The tables are small, the load is about 60 requests a second, and nothing spills.
- **The default warm-up,** `last_known`, stored views, schema changes other than buckets, table rebuilds, `ADD FILES`, the Iceberg catalog, column privileges, LDAP, TLS, workload limits and rolling restarts without failures.
- **Needless errors.** 40001 is accepted from any write that reads, and 72000 from any request on a table that the run purges. A request on a coordinator that a fault targets may fail with any documented code of a fault.
- **The promises about SQL's results, formats and clients,** which no fault changes. Other [tests](../docs/testing.md) cover them.
