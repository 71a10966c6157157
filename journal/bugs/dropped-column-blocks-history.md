# An unrelated dropped column made past versions unreadable

**Found by** an independent model-run test of the fixes of erase domains.

**Symptom.** Time travel failed with 72000 for a deleted row with a NULL key, although the key's column was as old as the table.

**Cause.** Any earlier dropped column counted as a possible former key, since nothing recorded when a column was added.

**Fix.** A new table records its last initial field id. A key among those fields has only its recorded predecessors.

**Cost.** A table from an earlier release has no such record, and is still refused.

**Test.** `KeyCopyTest.droppedColumnDoesNotBlockHistoryOfInitialKey`.
