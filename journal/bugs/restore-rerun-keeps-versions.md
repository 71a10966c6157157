# The rerun of a restore left purged rows as noncurrent versions

**Found by** an independent model-run test of purges and restores.

**Symptom.** A restore into a versioned bucket was refused after it had copied the backup. A newer, purged backup was restored into the same prefix. Its batch was `purged`, and the older backup's file stayed as a noncurrent version.

**Cause.** The rerun deleted the earlier run's objects, but not their versions. Only the audits of a recent purge would have found them.

**Fix.** A run that found a marker in the target also deletes obsolete checkpoint parts, and the noncurrent versions of data, parts and checkpoints.

**Failed attempts.** None.

**Cost.** A rerun needs the permissions of a purge. It tries to delete versions once before its last write, so that a failure leaves the restore unfinished.

**Left.** If it is killed between its last write and the deletions, the versions stay, and a further run finds a warehouse.
The objects cannot go earlier: no store has a conditional deletion, so a stalled run would delete files that the warehouse of another backup needs.

**Test.** `VersionedStorePurgeTest.rerunOfRestoreDeletesVersionsOfOlderBackup` and `rerunOfRestoreWithoutPermissionCanBeRepeated`. `rerunOfRestoreThatFailsAfterItsLastWriteKeepsVersions` has an assertion that is expected to fail.
