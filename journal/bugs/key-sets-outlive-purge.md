# Key sets under other tables kept erased keys

**Found by** an independent model-run test of write races, as a suspicion.

**Symptom.** After `MERGE INTO other USING t`, a key set with the keys of `t` stayed in the store although its batch was `purged`.

**Cause.** A key set is stored under the table that it filters, and a purge collected only its own table's prefix.

**Fix.** A purge lists the key sets of all statements that began before its rewrite. It raises the statement watermarks of their tables just past
them, and collects them. No history expires.

**Cost.** One listing of `data/` for each purge. A statement on such a table that began no later than the key set's can fail with 72000.

**Test.** `PurgeDerivedDataTest`.
