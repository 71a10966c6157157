# An independent check of the promises

The [history checker](history-checker.md) was written beside the engine, so both can share a wrong assumption. Models that wrote none of Wharf therefore built two more recorders, each with its own checker.

**In one run of 30 minutes on 72a028e5, with 233 faults and 180,245 requests, neither found a lost write, a wrong answer or a revived erased row. The run was not a clean pass:**
287 transactions got a needless 40001, and the recorder's own timeout ended its last step. See [the violations](#violations).

## Method

Both ran at once, each on its own cluster, on the simulated store with reads of 20 ms and writes of 50 ms. Nodes were killed, drained, paused, partitioned, and restarted with their own, an old or an empty disk.
The full CI shared the 32 vCPUs: the load's median was 173, and its maximum 273.

| | A: [`wharf-tests/src/test/promises/`](../wharf-tests/src/test/promises) | B: a serial model of random transactions, not in this repository |
|---|---|---|
| Cluster | 3 coordinators and 4 workers in 3 zones. The store refuses 0.3% of the requests, and loses as many replies | 3 coordinators and 2 workers |
| Faults | 120: 44 kills, 6 drains, 25 pauses, 45 partitions | 113: 34 kills, 12 drains, 28 pauses, 39 partitions |
| Requests (statements or whole transactions) | 116,673 | 63,572 |
| Commits | 40,800 acknowledged | 17,119 |
| Unknown outcomes | 727 lost connections, and 6 times 08007 | 812 |
| Kinds of request | Transfers; MERGE on 600,000 rows; batches that parse again; unexecuted portals; savepoints; upserts beside updates; keys; ERASE, domains, purges, RESTORE and REVERT; LIKE and dbt rebuilds under a policy; cursors; repeated ADD FILES; views; exports; backups | All DML, batches, COPY, savepoints and keys at both isolation levels, under a policy with a subquery; cancelled commits; rebuilds; column changes; ADD FILES; stored and incremental views; `last_known`; `VACUUM RETAIN '0 seconds'` |
| Planted violations, in trial records | 47 of 47 detected, at least one for each of the 31 checks | 8 of 8 detected |

```sh
python3 wharf-tests/src/test/promises/record.py DIR --seconds 1800 --seed 49 --workers 4
python3 wharf-tests/src/test/promises/check.py DIR
```

## Results

P1 to P8 are the promises of [the guarantees](../docs/guarantees.md). The figures count what each check examined.

| Promise | A | B | Violations |
|---|---|---|--:|
| P1, P2: an acknowledged write survives and is seen; any other is whole or absent | 15,657 reads, 64,113 outcomes, 136,525 versions | 19,393 outcomes, 78,268 fresh reads | 0 |
| P2 after a Parse, Bind or savepoint | 4,380 outcomes, 3,373 reads of upsert batches | In the outcomes | 0 |
| P3: one snapshot | 15,657 reads | 91,373 results, 7,502 pinned snapshots, 3,221 past versions | 0 |
| P4: a serial order | 2,797 row counts, 9,783 counters, 699 checks of updates beside upserts | 42,538 results at their commits | 0 |
| P5: MERGE refuses several source rows | 449 | | 0 |
| P6, P8: compaction and retried tasks change no result | 7,176 lookups and joins, 693 digests | In the results; no orphan among 1,069 files | 0 |
| P7: reads continue, and commits resume | 13,025 read gaps of at most 4.4 s, 11,561 commit gaps of at most 6.2 s | 28,613 reads | 0 |
| Idempotency keys | 12,850 keys, 602 repetitions, 164 uses of RESOLVE | 984 retries | 0 |
| Unique keys | 15,306 | In the results | 0 |
| An erased key never returns | 2,635 reads of a domain; 8,226 checks across 739 erasures and 37 acknowledged rebuilds | | 0 |
| No object holds a purged row | 1,265 searched values. The searches found 64 of 75 live controls | | 0 |
| Cursors, large results and exports are complete | 2,793, 136 and 616 | | 0 |
| ADD FILES adds each file once | 1,487, with 409 files and 69 rebuilds | In the results | 0 |
| A view gives the table's answer | 14,254 | In the results | 0 |
| The newest privileges and policies apply; the audit log is complete | 7,500 and 8,229 | | 0 |
| A restored backup is one snapshot, without later erasures | 25 backups | | 0 |
| Each error has a documented cause | 116,673 requests, 142 causes | 3,542 conflicts and duplicates, 1,933 other errors | **287** |
| Nodes stay up, and clients and tools finish | 171 | No exit; `verify` found no damage | **1** |

## Violations

| Count | What happened | Explanation |
|--:|---|---|
| 286 | A transaction under a policy with a subquery got 40001, although no row that its conditions match had changed | The [known issue](bugs/open-needless-conflicts.md) of computed conditions. Each had a concurrent change of a row that matches once such conditions are dropped |
| 1 | An `INSERT ... SELECT` with `val % 97 = 70` got 40001, although no matching row differed between the snapshots | **New, and open.** The winner's batch upserted one key twice, and only the intermediate value, 6666, matched. It repeats without faults, also on f031c429, and not with another intermediate value. Nothing was applied |
| 1 | A's last client did not finish within the recorder's 120 s | Its purges took 62 s, and its own search of the store 39 s, so its `verify` was killed after 18 s. All final reads had finished. Run afterward on the same store, `verify --skip-history` took 36 s and found no damage |

The trials before the run found that a write which lost to a rebuild [got 72000 instead of 40001](bugs/rebuild-conflict-reported-as-expiry.md). That was fixed before 72a028e5.
They also showed three documented errors that A's new checks did not yet accept: 72000 for an unpinned cursor after an ERASE, 40001 for a pinned read of a rebuilt table under a policy, and 55000 for
`VACUUM DROPPED` beside an older reservation. The first cursor now pins its snapshot, and the other two are accepted. No check changed after the run began.

## The bug scripts

On 72a028e5, all 126 scripts of the round's bugs passed, without their controls. Of the 130 regression scripts of the second release, 118 passed. The other 12 end in the same way on f031c429:

| Count | Why |
|--:|---|
| 6 | They set an idempotency key outside the transaction of its write, which is refused and ends the session |
| 4 | They expect a data file for a few rows, or the earlier layout of the log |
| 1 | It drops a table with erasures, which is refused |
| 1 | After a commit under a clock that was a year ahead, it does not run `ALTER SYSTEM RESET CLOCK`. `AS OF now()` fails with 72000 and names that command, and the purge deadline shows 395 days |

## Earlier runs

A run of 30 minutes on 6434a52c passed the 24 checks of that time, with 132 faults and 112,400 requests.

The shorter ones below had 8 cores that other programs shared, on a machine with a load of 40 to 150. None found a wrong answer or a lost write.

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

- **Nodes' caches after a purge,** and values other than the searched column. The search misses a value that compression has split, as it probably did for one live control in each search of the rebuilt table.
- **Separate machines, power loss, clock jumps, slow or full disks, Amazon S3, MinIO and versioned buckets.** A killed store keeps the operating system's cache.
- **Scale.** The tables are small, and each cluster had 35 to 65 requests a second.
- **Upgrades, the Iceberg catalog, column privileges, LDAP, TLS, workload limits, the default warm-up,** drivers other than psycopg, rewritten adopted files, and restores without `--allow-unproven-erasures`.
- **Some needless errors.** A accepts 40001 from most writes that read, and 72000 for any past version of a purged table. B accepts 40001 beside any DDL.
- **The promises about SQL's results and formats,** which no fault changes. Other [tests](../docs/testing.md) cover them.
