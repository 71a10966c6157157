# A restore refused a staging table that was merged and dropped

**Found by** an independent model-run test of the table lineage.

**Symptom.** An ERASE on the target of the MERGE caused a refusal, although the staging table did not have the key.

**Cause.** Every table that was filled from a dropped one counted as its replacement.

**Fix.** The restore looks for the target's erased keys in the column of the same name and type, and refuses only if it finds one or cannot look.

**Failed or rejected attempts.** None.

**Cost.** Two scans of that column, only where the restore would otherwise refuse. Not measured.

**Test.** `RestoreLineageTest.acceptsTableThatKeepsNoErasedKeyOfItsCopy`.
