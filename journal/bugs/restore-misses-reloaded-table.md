# A restore revived a customer of a table that a client had reloaded under a new name

**Found by** an independent model-run test of the table lineage.

**Symptom.** One MERGE into the new table, or a load through a staging table, made the restore ignore its erasures.

**Cause.** Any copy to a name made it count as traced.

**Fix.** The lineage records a `LOAD` if the first rows of a table have no source. New tables that are filled from an untraced one are untraced too.

**Failed or rejected attempts.** None.

**Cost.** One more event for each such name.

**Test.** `RestoreLineageTest.refusesTableThatMayKeepErasedRows`.
