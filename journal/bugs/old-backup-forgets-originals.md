# A restored backup of an earlier release forgot its originals

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the restore, a batch was `purged` beside the adopted original that held its rows.

**Cause.** Only this release's `backup` records the originals. Earlier ones replaced each location by a name of the store's own.

**Fix.** `restore` takes the locations from `--erasures-from`: that of the same live file, and the table's residual copies, except those adopted after the backup.

**Repair.** The first version took residual copies only if a file of the backup had left the table, and then all. An independent model-run test of that fix found that it missed a file which the first release had compacted before the backup. It also listed files whose rows the backup never had.

**Open.** No fix is possible without a source that still knows the location, because the backup has only digests. `restore` then prints a warning. A refusal would block the recovery of a lost store,
and a residual copy without a location could never be cleared. The warning compares counts, so originals of other files can hide a missing one, and nothing warns of a file that the first release compacted before the backup.

**Test.** `LaterErasuresTest.takesOriginalsOfEarlierReleasesBackupFromSource`, which also asserts the warning, and `takesOnlyOriginalsThatWereAdoptedBeforeBackup`.
