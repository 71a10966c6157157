# A restored backup of an earlier release forgot its originals

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the restore, a batch was `purged` beside the adopted original that held its rows.

**Cause.** Only this release's `backup` records the originals. Earlier ones replaced each location by a name of the store's own.

**Fix.** `restore` takes the locations from `--erasures-from`: that of the same live file, or else all residual copies of the table.

**Open.** No fix is possible without a source that still knows the location, because the backup has only digests. `restore` then prints a warning. A refusal would block the recovery of a lost store,
and a residual copy without a location could never be cleared. The warning compares counts, so originals of other files can hide a missing one.

**Test.** `LaterErasuresTest.takesOriginalsOfEarlierReleasesBackupFromSource`, which also asserts the warning.
