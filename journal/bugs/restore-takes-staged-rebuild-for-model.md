# A restore took a rebuild through a staging table for a model's run

**Found by** an independent model-run test of [the check of lost rows](../restore-lost-rows.md).

**Symptom.** `orders` had once been renamed to that name, and the backup had an empty `staging`. A client moved a row to `archive`, which erased it, and `orders` was rebuilt without it through `staging`.
`restore --erasures-from` brought the row back, with only the warning for models.

**Cause.** To accept a model whose values were written back to its source, the search for a rebuild's sources stopped at every other table of the backup.

**Partly fixed.** It now stops only at a table that had rows in the backup and that the source still has. This can only add refusals.

**Left.** A staging table that had rows in the backup, and was emptied and refilled without a DROP. Its lineage is that of a source with a write-back.
A rebuild that left the table without any row also passed as a model, in one run of the script with a single row. Probably its INSERT of no rows recorded no copy.

**Rejected attempt.** Following only the copies after the backup. A recurring copy keeps an earlier sequence, and a model with a later write-back would be refused.

**Cost.** A model can be refused if its values were written back to a source that was empty in the backup, or was rebuilt since.

**Test.** Two cases of `RestoreLostRowsTest.refusesRowsThatMayHaveReachedErasedTable`. `restore_takes_rebuild_through_staging_for_model.py` has the open case, and is expected to fail.
