# A restore gave an erasure a later deadline

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A deadline of 3 days became one of 30.

**Cause.** The restore took the erase key from the source, but `purge_deadline_days` from the backup.

**Fix.** A table that gets later erasures takes the lower of the two values.

**Cost.** None.

**Test.** `RestoreAccountingTest.keepsDeadlineThatWasLoweredAfterTheBackup`.
