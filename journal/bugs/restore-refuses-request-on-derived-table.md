# A restore refused one privacy request on a table and on a table derived from it

**Found by** an independent model-run test of the table lineage.

**Symptom.** Both tables had lost the same key, and the restore refused.

**Cause.** Their tombstones have different secrets, so their hashes never match.

**Fix.** The restore accepts the derived table's erasures if they match only rows that it deletes anyway.

**Failed or rejected attempts.** None.

**Cost.** Two scans of the key column, only where the restore would otherwise refuse. Not measured.

**Test.** `RestoreLineageTest.acceptsTableThatKeepsNoErasedKeyOfItsCopy`.
