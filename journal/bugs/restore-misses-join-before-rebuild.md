# A restore revived a customer whom a rebuilt table had lost by joining its domain

**Found by** an independent model-run test of the table lineage.

**Symptom.** The table joined after the backup and was then rebuilt. The restored table had a customer who was erased from the domain before the backup.

**Cause.** Only the tombstones that the domain got after the backup counted.

**Fix.** All tombstones of a replacement's domain count, and the restore refuses.

**Failed or rejected attempts.** `RestoreSequenceTest` required success in this very case, because its model did not treat a join as an erasure. It now does, and requires that the lost keys stay erased.

**Cost.** If that member was dropped, its key column is unknown, so the restore refuses even if the table has no such key.

**Test.** `RestoreLineageTest.refusesTableThatMayKeepErasedRows`.
