# A write that lost to a rebuild got 72000 instead of 40001

**Found by** a trial of the final promise check, an independent model-run test. The last release had it too.

**Symptom.** An INSERT or ERASE beside the rebuild of a table with erasures failed with "garbage collection has passed version", which clients do not retry. Nothing was applied.

**Cause.** The drop of such a table raises its watermark, which the validator checks before the conflicts. Only the readers of an erase domain were exempt.

**Fix.** A statement that is below the watermark of a table with erasures gets 40001 if that table was dropped after its snapshot.

**Failed attempts.** None. **Cost.** None.

**Test.** `TableKeysTest.writeBesideDropOfErasedTableIsOrdinaryConflict`.
