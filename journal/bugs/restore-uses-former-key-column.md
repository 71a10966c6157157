# A restore erased by the former key column of a rebuilt member

**Found by** an independent model-run test of the table lineage.

**Symptom.** It kept the erased customer's row, and deleted that of another.

**Cause.** Only a table that had kept its id was checked for a moved key.

**Fix.** The restore refuses if a live replacement in a domain has its key in another column. A renamed column is accepted.

**Failed or rejected attempts.** None.

**Cost.** Refusals until the next backup. A dropped replacement needed [another fix](restore-misses-unrecorded-successor.md).

**Test.** `RestoreLineageTest.refusesTableThatMayKeepErasedRows`.
