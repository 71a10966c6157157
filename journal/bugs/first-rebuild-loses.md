# The first run of a long rebuild got 40001

- **Found by:** an independent model-run test of the fixes of conflicts. A regression of [source-reads](../source-reads.md).
- **Symptom:** `BEGIN; CREATE TABLE rebuilt AS TABLE t; DROP TABLE t; ALTER TABLE rebuilt RENAME TO t; COMMIT` lost to any concurrent write, once on each coordinator.
- **Cause:** the copy must decide whether to reserve before the statement that replaces its source arrives. Without an earlier run, it never did.
- **Fix:** without an earlier run, a copy reserves if it [resembles a rebuild](../../docs/guarantees.md#filling-a-new-or-temporary-table). `CopyHistory` now also remembers the copies that kept their source, so a wrong prediction is not repeated.
  The prediction decides only who waits. The commit validates the same reads as before.
- **Rejected, not built:** running the copy again when its source is dropped, because the client already has a row count that a stream changes. Reserving for `wharf.reservation_idle_timeout`, which few rebuilds set.
  Deciding by the columns alone, because a staging model of dbt is `SELECT *`, and its first incremental run even has the model's final name.
- **Cost:** the first long full copy in a transaction block, such as a backup table, makes the writers of its source wait. In the last release every long copy did.
- **Left:** [jobs that stage their rows otherwise](open-needless-conflicts.md).
- **Tests:** `SourceReadTest.firstLongRebuildReservesItsSource` and the two tests after it, and `first_long_rebuild_does_not_reserve.py`.
