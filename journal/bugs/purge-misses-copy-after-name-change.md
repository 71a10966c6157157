# A batch stayed purged beside a dropped copy, after a name had changed

**Found by** an independent model-run test of the erasure fixes.

**Symptom.** The drop of a direct copy did not make the batch `residual` if the erased table had been renamed or rebuilt, or if an earlier copy had used the same name.

**Cause.** [The search](dropped-copy-outlives-purge.md) started from the present name of a live erased table. A write also logged no copy if the lineage had one to an earlier table of that name, which the search then discarded.

**Fix.** The search starts from the copy, and follows each of its sources through later renames. A dropped table's batch is matched by its recorded name, and takes the key and the deadline of its rebuild.
The writer and the search now share one test of whether a recorded copy belongs to the present table.

**Cost.** If any table has erasures, a drop makes one pass over the lineage. A job that recreates its staging table logs the copy once in each run. Not measured.
The batch of a dropped table records no schema, so a namesake in another schema can make it `residual`.

**Test.** `PurgeProofTest.droppedCopyReopensBatchAfterNamesChange`.
