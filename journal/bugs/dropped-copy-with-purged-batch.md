# A dropped copy with a purged batch of its own outlived another table's purge

**Found by** an independent model-run test of purges and adoption.

**Symptom.** The predecessor of a rebuild was dropped after its successor's next purge. That batch stayed `purged`, and `VACUUM DROPPED` left the customer in the old table's files and in the log.

**Cause.** A drop looked for missed purges only if the table had no batch, because its own batch would delete it. A batch that is already purged deletes nothing. `VACUUM DROPPED` skipped the table, whose history had expired at the drop.

**Fix.** Every drop looks for missed purges, apart from the batches that only repeat the table's own. `VACUUM DROPPED` also collects the tables that were dropped after their last purge.

**Cost.** Each `VACUUM DROPPED` lists such a table again and redacts the log, until the drop leaves the warehouse's history. It was not timed.

**Test.** `DroppedCopyTest.copyWithOwnPurgedBatchReopensLaterBatch` and `vacuumDroppedDeletesTableWithPurgedBatch`.
