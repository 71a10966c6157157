# Tests assumed that no compaction runs

**Found by** `BackupTest`, on a [build with frequent background rounds](../test-races.md). In both cases the system was right.

| Test | Symptom | Change |
|---|---|---|
| `StoreAudit.assertCollectionLeavesReachableSet`, which five classes use | The store had the output of a running compaction of tombstones | An object that was stored and unreachable before the VACUUM must be gone, and every reachable one must exist. It ignores the objects that are written or replaced meanwhile |
| `updateWithoutSampleReadsOnlyNewObjectsAndThoseOfAWrongSize` | A compaction between two backups replaced the file that the test had damaged | The class's table has `auto_compaction = false` |

**Cost.** The audit no longer notices an unreachable table object that the VACUUM itself writes.
