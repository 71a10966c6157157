# After an upgrade, purges waited for a table that never existed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a purge and a restart, batches were `residual` for "any table dropped by version N".

**Cause.** A redaction wrote the third release's checkpoint with the current envelope version. Only the version had shown that its empty list of dropped tables was complete.

**Fix.** A redacted checkpoint keeps its version.

**Cost.** None. A checkpoint that the fourth release has redacted stays ambiguous until it expires.

**Test.** `UpgradeTest.redactedCheckpointOfThirdReleaseStillKnowsItsDroppedTables`.
