# A restored backup of an earlier release forgot its originals

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the restore, a batch was `purged` beside the adopted original that held its rows.

**Cause.** Only this release's `backup` records the originals. Earlier ones replaced each location by a name of the store's own.

**Fix.** `restore` takes the locations from `--erasures-from`: that of the same live file, and the table's residual copies, except those adopted after the backup.

**Repair.** The first version took residual copies only if a file of the backup had left the table, and then all. An independent model-run test of that fix found that it missed a file which the first release had compacted before the backup. It also listed files whose rows the backup never had.

**Unknown locations.** Without a source that still knows a location, `restore` first only printed a warning, from counts that could hide a missing original. It now compares the backup's path digests with the known originals.
A table that lacks one gets a residual copy under `/.wharf-unknown/`, which only `FORGET FILES` removes. An original that was deleted long ago needs that too.

**Test.** `LaterErasuresTest.takesOriginalsOfEarlierReleasesBackupFromSource`, which also asserts the warning, `takesOnlyOriginalsThatWereAdoptedBeforeBackup` and `purgeWaitsForUnknownOriginalsUntilTheyAreForgotten`.
