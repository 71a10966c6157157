# Many pending purges saturate the store's listings

**Found by** the history checker on 100 one-core workers and a simulated store of 48 servers, beside a table of 2 billion rows. It ran three times for 270 s at `--rate 20`.
Each run killed a zone, partitioned one, paused one, and restarted one with empty disks.

| Build | Wrong answers, lost writes | VACUUMs during the run | Final VACUUM and orphans | Other failures |
|---|---|---|---|---|
| f04ba6bd | None | One succeeded | Timed out, [on a dropped table's originals](vacuum-lists-originals-for-each-table.md) | The checker saw no bucketed scan or purged batch. Its file input was left out |
| With that fix and the checker's own | None | None within 30 s. Those that ended took 35 to 229 s | 3 s, and no orphan among 2,394 objects | None |
| a3b69ef3, with [a second fix](vacuum-repeats-expiry.md) | None | None within 30 s. They took 50 to 269 s, and ended with 58030 | Timed out | No purge completed in time. One report of P7 |

**All three runs failed.** The third was the worst, so the second fix showed no gain there. The runs began from different warehouses, and the later build also lets more rebuilds commit. Nothing isolated the difference.

**Cause.** Each rebuild of a domain's member leaves a dropped table with a batch. The completion of one table's purge listed nine prefixes for each such table, 64 at a time, and repeated the steps for the whole warehouse.
The leader ran one completion for each table, 16 at a time, beside every VACUUM. The simulated store sends each listing to all 48 servers, which took 0.1 s when idle. In the third run listings timed out, so the batches stayed `rewritten`, 111 at the end, and their retries added load.

**The report of P7.** During the partition, the other coordinators removed the isolated one, because it wrote no heartbeat to the store in time. It could still commit, but refused fresh reads, as [a removed coordinator](../../docs/guarantees.md#reads-during-a-network-partition) must.
That the listings delayed its heartbeat is likely, but not shown.

**First fix.** All due dropped tables share one completion, except temporary ones. If it fails, they are completed one at a time in the order of their purges, and a table that awaits a failed one is skipped.
The residual copy checks remove expired dropped tables one at a time, so only the first has work.

| Counted in one process, in single runs | Before | After |
|---|---|---|
| Listings of `data/` and `iceberg/` prefixes until 5 dropped tables are purged | 255 | 50 |
| The same for 20 tables | 3,596 | 185 |
| All store calls of the cluster meanwhile, for 5 and 20 tables | 565 and 4,422 | 108 and 313 |
| Removals of one expired dropped table that 20 tables await | 16 | 1 |

**Cost.** Dropped tables share one backoff, so one table's failure can delay the next attempt for another by up to 10 minutes.

**Test.** `ManyPendingPurgesTest` counts the listings, and checks that an obstructed table does not block earlier drops. No test has the sharded store's latency.

## Rerun

**Question.** With the shared completion, does the checker pass on 100 workers beside 2 billion rows, with its VACUUMs and its check for orphans? One machine cannot answer it, because the failure came from listings over 48 store servers.

The faults were the same, and the 2 billion rows were copied into a table that stayed beside the checker's. An idle listing took 0.1 to 0.3 s. Each row is one run, and the second began from the warehouse of the first.

| Build | Wrong answers, lost writes | VACUUMs that succeeded within 30 s | Final VACUUM and orphans | Longest gap between commits | Other failures |
|---|---|--:|---|--:|---|
| ffa663a9, with the first fix | None | 1 | Timed out | 20 s | A restarting coordinator exited, because its listing of the log timed out |
| With the second fix | None | 6 of 20 | No orphan among 8,855 objects | 3.7 s | [One report of P7](open-reads-stall-after-partition.md) |

**So the first fix was not enough.** Thread dumps showed VACUUM in the listings of each table's Iceberg objects and leases. The audits of recent purges also list every purged table, from twice a second on.

**Second fix.** A step over more than four tables lists their common parent once, and filters the names (`PrefixLister`). For `data/`, it does so only if the tables outnumber that listing's estimated pages.
The completion of 5 or 20 dropped tables now takes 14 listings, instead of 50 and 185. `ManyPendingPurgesTest` now requires a constant bound.

**Cost.** On a directory store, an unreadable directory of another table can fail such a step.

**Left.** The other VACUUMs lost their coordinator or took over 30 s. Most overlapped a fault, during which a purge waits for silent nodes, but the last three did not. The checker accepts that. Why they were slow was not measured.

**Also fixed.** Both runs exited with "Unable to close connection properly". The checker held an unused connection to a coordinator that lost power. It no longer opens one. No test cuts a machine's power.
