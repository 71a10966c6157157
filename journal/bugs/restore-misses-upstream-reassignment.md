# A restore revived a row of a rebuilt member whose key had changed upstream

**Found by** an independent model-run test of the table lineage.

**Symptom.** The key was corrected in the source of the rebuild and then erased. The restored member had the row under its former key.

**Cause.** Only the key changes of a table and its successors counted.

**Fix.** Those of a rebuilt table's sources count too, and the restore refuses.

**Failed or rejected attempts.** None.

**Cost.** Any upstream key change, followed by a rebuild and an erasure, causes a refusal until the next backup.

**Test.** `RestoreLineageTest.refusesTableThatMayKeepErasedRows`.
