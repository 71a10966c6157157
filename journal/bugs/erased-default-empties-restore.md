# An erased default made RESTORE delete live rows

**Found by** an independent model-run test of the fixes to purges.

**Symptom.** The key's column was added with `DEFAULT 0` and filled, and key 0 was erased. `table_changes` called all rows inserted, and a RESTORE to
before the column emptied the table.

**Cause.** Both read the earlier version with the present columns, so every row seemed to have had the erased key.

**Fix.** They hide the same rows as time travel. RESTORE raises 23514 instead of skipping rows that would get the erased default.

**Cost.** Such a version cannot be restored.

**Test.** `ErasedHistoryTest.erasedDefaultRemovesNoRowThatHasAnotherKey`.
