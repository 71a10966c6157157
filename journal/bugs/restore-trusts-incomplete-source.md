# A restore trusted a source that lacked erasures

**Found by** an independent model-run test of the fixes of restores.

**Symptom.** The backup of a warehouse that had branched off earlier passed as the source. So did a log with a lost end, after one coordinator had started with an empty disk.

**Cause.** A backup did not record the version that its warehouse was restored from. A start moves `gc/tail` to `gc/lost-tail`, which a restore did not read.

**Fix.** A restore records its backup's version in the ledger, and a source without any record is unproven. A recorded loss beyond the backup's version is unproven too.

**Cost.** That refusal remains after the lost entries were put back. `verify` does not report a recorded loss, since an operator may have accepted it.

**Test.** `RestoreAccountingTest.refusesWarehouseRestoredFromEarlierBackup` and `refusesSourceWhoseLostTailWasRecordedByStart`.
