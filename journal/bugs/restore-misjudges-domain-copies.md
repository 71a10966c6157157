# A restore misjudged the copies in a domain

**Found by** an independent model-run test of the fixes of restores.

**Symptom.** An erased customer returned if the table's successor had joined as a copy and was dropped, had another name after a rotation, or was updated before it got its key. A new copy caused a refusal without any later ERASE, and gave an unrelated table its deadline.

**Cause.** A member's erasures count for its domain, so a dropped copy left no trace that was read. Only a table with an erase key recorded its updates. Every new member was a possible successor.

**Fix.** The batches of dropped tables count, as does a new copy that shares a column with a rotated table, once the domain has later tombstones. A table without a key records each update, and forgets it at its drop. A member under another name passes no deadline on.

**Cost.** Each update of a table without a key changes one entry of a map in the snapshot. A [recorded lineage](../table-lineage.md) has since replaced the inferences from names and columns.

**Test.** `RestoreAccountingTest`.
