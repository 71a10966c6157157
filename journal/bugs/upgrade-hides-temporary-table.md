# After an upgrade, a purge missed a temporary table of the third release

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A batch was `purged` while the file of a dropped temporary table had the row.

**Cause.** That release's checkpoints list only the permanent tables that were dropped.

**Fix.** While history from before the upgrade is retained, a purge looks in its listing for retained files of a table that is neither live nor recorded. The batch then stays `rewritten`.

**Cost.** Such a purge waits for up to 7 days, or for `VACUUM RETAIN '0 seconds'`.

**Test.** `UpgradeTest.purgeWaitsForTemporaryTableThatThirdReleaseDidNotRecord`.
