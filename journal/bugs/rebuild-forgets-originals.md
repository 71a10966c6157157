# A rebuilt table was `purged` beside its adopted original

**Found by** an independent model-run test of the fixes to copy markers and residual copies.

**Symptom.** A table's rows returned to its name through a staging table, and its next batch was `purged` although the adopted file existed.

**Cause.** The residual copies are read from the predecessor's last version. A purge of the recreated table had redacted their locations there. They were passed on only with new markers,
and a TRUNCATE before the DROP left no location to mark. A copy from a past version took its sources from the present one.

**Fix.** Residual copies are passed on with or without markers, and yield markers if a TRUNCATE has left the source without locations. A scan of a past version contributes that version's sources. The first ERASE on a table that has
had no rows takes the residual copies of the last dropped holder of its name from which a live table has rows, so the purge keeps their locations.

**Failed or rejected attempts.** Doing that at the ERASE of any table was rejected: the purges of a table that is dropped, recreated and given new files would wait for the old ones.
Deriving markers from the residual copies of every source refused files that a TRUNCATE before the copy had released, even after a RESTORE.

**A related fault**, found by a later model-run test: the RESTORE of a dropped table counted as a copy, and so took the markers and originals of the table's last version.
It refused files that were adopted after the restored version, and its purges waited for them. Inheriting only from that version was tried twice, and undone: both forms doubled rows that came back from a copy (`restoredTableRefusesLaterFileWhoseRowsReturnFromCopy`).
The refusal remains, and `restored_table_refuses_later_files.py` is expected to fail.

**Cost.** Such an empty table's batch stays `residual` until the predecessor's originals are deleted.

**Test.** `unusualRebuildKeepsMarkersAndOriginals` and `copyAfterTruncateAdoptsTheTruncatedFiles` in `AdoptedLocationsTest`, and `rebuild_forgets_originals.py`.

**Open.** A batch is still `purged` after [the copies that go unnoticed](untracked-copies-double-rows.md), and in these cases of `untracked_copy_doubles_adopted_rows.py`, which is expected to fail:

| Case | History |
|---|---|
| `rotated` | The table loaded an export while its renamed predecessor existed. |
| `occupied` | The recreated table adopted other files, and was purged before the old rows came back. With first rows from `VALUES` this did not reproduce. |
| `unmounted` | The originals' directory was empty during a check, as a mount point is without its volume. That equals their deletion, and a check for the directory would stall the purge after `rm -r`. Recording each original's device was not tried. A directory without permissions keeps the batch `residual`. |
