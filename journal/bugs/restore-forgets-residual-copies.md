# A restored warehouse forgot its residual copies

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a backup and a restore, a batch became `purged` while the adopted original held its rows.

**Cause.** A backup renames adopted files, so they were never recorded as having left the table. It also lacks `nodes/`, and a missing registration
means a wiped directory.

**Fix.** The backup's snapshot lists the originals as residual copies. A restore registers the directories that are residual copies.

**Cost.** None. Backups of earlier releases do not name the originals.

**Test.** `restore_forgets_residual_copies.py` and `PurgeTest.restoredWarehouseStillWaitsForAbsentNodes`.
