# REPEATABLE READ lost its snapshot at a long write

**Found by** an independent model-run test of the commit path, and one of write races.

**Symptom.** After `SELECT 1`, a long CREATE TABLE AS copied a later snapshot.

**Cause.** `Transaction.unpinIfUnused` took an empty read set for a transaction without a finished statement.

**Fix.** Only the first statement may move a pinned snapshot.

**Failed or rejected attempts.** None.

**Cost.** Such a write can get 40001 for a commit between the first query and its reservation. Not measured.

**Test.** `CatalogValidationTest.longWriteKeepsSnapshotThatQueryWithoutScanPinned`.
