# REVERT reinserted a row that an earlier release had restored

**Found by** the project's own list of limits.

**Symptom.** A row was deleted, restored under log format 1 to 3, and deleted again. Reverting the first DELETE brought it back.

**Cause.** Those formats do not mark the entries that reinsert rows, and REVERT took the missing mark as proof.

**Fix.** It reads the files of every entry before `last_flat_sequence` that follows the reverted commit.

**Cost.** Reinserting across an upgrade from format 1 to 3 reads those entries, and fails with 54000 beyond 100,000.

**Test.** `ReleasedRestoreTest`.
