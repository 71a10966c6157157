# A restore revived a customer whom a client had reloaded through a join

**Found by** an independent model-run test of the erasure fixes.

**Symptom.** A new table was filled from `customers JOIN (VALUES ...) USING (customer_id)`, and the old table was dropped. The restore ignored the new table's erasures.

**Cause.** In a table with an erase key, only the key decided whether a write was a load, and `USING` took the key from the scanned side.

**Fix.** Any column with values from a client or a file makes the write a load, as it did in a table without an erase key.

**Rejected, not built.** Counting only a join on the key. It would miss a reload that finds the key by an email address.

**Cost.** A new model with an erase key that selects labels from `VALUES`, or a generated series, now counts as a possible successor of each dropped table. After an erasure in that model, an older backup with such a dropped table can be refused.

**Test.** `RestoreLineageTest.refusesTableWhoseErasedRowsWereArchivedOrReloaded`.
