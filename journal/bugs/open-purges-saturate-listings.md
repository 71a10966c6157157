# Many pending purges saturate the store's listings (open)

**Found by** the history checker on 100 one-core workers and a simulated store of 48 servers, beside a table of 2 billion rows. It ran three times for 270 s at `--rate 20`.
Each run killed a zone, partitioned one, paused one, and restarted one with empty disks.

| Build | Wrong answers, lost writes | VACUUMs during the run | Final VACUUM and orphans | Other failures |
|---|---|---|---|---|
| f04ba6bd | None | One succeeded | Timed out, [on a dropped table's originals](vacuum-lists-originals-for-each-table.md) | The checker saw no bucketed scan or purged batch. Its file input was left out |
| With that fix and the checker's own | None | None within 30 s. Those that ended took 35 to 229 s | 3 s, and no orphan among 2,394 objects | None |
| a3b69ef3, with [a second fix](vacuum-repeats-expiry.md) | None | None within 30 s. They took 50 to 269 s, and ended with 58030 | Timed out | No purge completed in time. One report of P7 |

**All three runs failed.** The third was the worst, so the second fix showed no gain there. The runs began from different warehouses, and the later build also lets more rebuilds commit. Nothing isolated the difference.

**Cause.** Each rebuild of a domain's member leaves a dropped table with a batch. The completion of one table's purge lists five prefixes for each such table, 64 at a time, and repeats the steps for the whole warehouse.
The leader runs one completion for each table at once, beside every VACUUM. The simulated store sends each listing to all 48 servers, which took 0.1 s when idle. In the third run listings timed out, so the batches stayed `rewritten`, 111 at the end, and their retries added load.

**The report of P7.** During the partition, the other coordinators removed the isolated one, because it wrote no heartbeat to the store in time. It could still commit, but refused fresh reads, as [a removed coordinator](../../docs/guarantees.md#reads-during-a-network-partition) must.
That the listings delayed its heartbeat is likely, but not shown.

**Not tried.** Running one completion at a time for all due tables, or one listing of `data/` and `iceberg/` for all of them.

**Test.** None. It needs the sharded store and its latency.
