# A restore revived a customer who had moved to an archive before a rebuild

**Found by** an independent model-run test of the erasure fixes.

**Symptom.** `INSERT ... SELECT` moved rows to an existing archive, one transaction rebuilt their table without them, and the archive erased the key. The restore succeeded, with the customer in the table.

**Cause.** The [lineage](../table-lineage.md) followed copies to existing tables only from a name that had been left unused.

**Fix.** The restore also follows the copies of rebuilt tables. It refuses if the restored table would keep a key that such a copy has erased, and that the live rebuild lacks.

**Rejected, not built.** Refusing at any such key. A dbt staging model without an erase key keeps the customers that its marts erase, so every week of runs would be refused, although the restore changes nothing there.

**Cost.** One scan of the key column for each source of tombstones, and one of the live rebuild if a key remains. Not measured. The column is still found by name.

**Test.** `RestoreLineageTest.refusesTableWhoseErasedRowsWereArchivedOrReloaded` and `acceptsTableBesideLoadsAndRenamedKeys`.
