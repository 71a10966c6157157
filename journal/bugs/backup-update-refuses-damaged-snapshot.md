# `backup --update` could not replace a damaged snapshot

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Every update failed at a damaged checkpoint part or snapshot object. For the latter, `verify` exited with 1 instead of 3.

**Cause.** The update decoded the previous snapshot only to learn its sequence.

**Fix.** It takes the sequence from the object's name. `verify` reports the object as damaged.

**Cost.** None.

**Test.** `BackupTest.updateReplacesDamagedSnapshotAndPart`.
