# A purge kept a snapshot for each dropped predecessor

**Found by** an independent model-run test of the fixes to purges.

**Symptom.** After 168 rebuilds of a table beside one with 4,000 files, each attempt to purge it ended a 1 GiB coordinator with `OutOfMemoryError`.

**Cause.** `LogRedactor` held the whole warehouse at each table's watermark, and purges had begun to raise those of dropped predecessors.

**Fix.** It keeps only the table's own state. Neither it nor the collector loads a snapshot for a dropped table without a retained version.

**Cost.** None.

**Test.** `PurgeDerivedDataTest.purgeLoadsNoSnapshotForEachDroppedPredecessor`.
