# A restore revived a customer who had been reloaded into a member that was then dropped

**Found by** an independent model-run test of the erasure fixes.

**Symptom.** A client moved a table's rows into a member of a domain. After an ERASE and the drop of both tables, the restore succeeded with the customer.

**Cause.** Only live tables counted as targets of a reload.

**Fix.** A dropped member counts too, with its recorded key column and its domain's tombstones. Its other columns are unknown, so they are compared only if it was one build of a table that still exists.

**Cost.** If two tables were dropped, an unrelated column with the name of the member's key can cause a refusal.

**Test.** `RestoreLineageTest.refusesTableWhoseErasedRowsWereArchivedOrReloaded` and `acceptsTableBesideLoadsAndRenamedKeys`.
