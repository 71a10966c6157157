# Tests assumed that no compaction runs

**Found by** `BackupTest`, on a [build with frequent background rounds](../test-races.md). In both cases the system was right.

| Test | Symptom | Change |
|---|---|---|
| `StoreAudit.assertCollectionLeavesReachableSet`, which five classes use | The store had the output of a running compaction of tombstones | An object that was stored and unreachable before the VACUUM must be gone, and every reachable one must exist. If objects were written or replaced meanwhile, it repeats the VACUUM until exactly the reachable ones remain |
| `updateWithoutSampleReadsOnlyNewObjectsAndThoseOfAWrongSize` | A compaction between two backups replaced the file that the test had damaged | The class's table has `auto_compaction = false` |

**Cost.** An unreachable table object that the VACUUM itself writes passes the audit if a later VACUUM deletes it.
