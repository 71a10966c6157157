# A batch from before an upgrade was `purged` beside a dropped copy

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A batch that the second release had rewritten became `purged` while an older dropped table had its rows.

**Cause.** The entry for unrecorded tables has the sequence of the old checkpoint, an upper bound of their drops. The purge compared it as an exact one.

**Fix.** Every batch waits for that entry.

**Cost.** None.

**Test.** `UpgradeTest.batchThatWasRewrittenBeforeOldCheckpointWaitsForUnrecordedTables`.
