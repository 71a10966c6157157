# A rename made a purge miss a dropped predecessor

**Found by** independent model-run tests of the fixes to [former table names](renamed-successor-revives-history.md).

**Symptom.** A batch was `purged` while a dropped table that its table had replaced still held the rows: after a rename before or between
the ERASE statements, and after `RENAME t TO old; CREATE t; DROP old`. In some of these cases time travel and RESTORE returned the rows.

**Cause.** The predecessors were computed anew from the table's names at the batch's first and last ERASE, so a later ERASE could remove one.

**Fix.** Each ERASE adds its table's predecessors to the batch, which never loses one. The purge, time travel and commit validation read that set.
All names of the table count. Since unrelated tables share staging names, a name needs two of three indications: the ERASE used it, it was
handed over, and the owners are equal. So an ERASE reaches another owner's table only in the cases that it did before.

**Rejected, not built.** Any shared name, which [destroyed unrelated history](former-names-link-too-much.md). Recording which table was copied
from which misses a table that is reloaded from files.

**Cost.** Checkpoints have two more fields, and each ERASE scans the former names (not measured). Names cannot prove descent: a dropped table of the same owner also
loses its history if it was dropped under the erased table's staging name, or if both passed through one temporary name in separate commits. A later fix added [the predecessor of a
predecessor](purge-misses-earlier-predecessors.md).

**Test.** `PredecessorTablesTest`.
