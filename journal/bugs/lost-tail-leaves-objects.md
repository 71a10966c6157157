# Views and files of lost commits survived the recovery

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the loss of the last entries was accepted, a materialized view kept a lost DELETE. A batch was `purged` beside the file of a lost UPDATE.

**Cause.** Both name a snapshot only by its sequence, which the log reuses. The start deleted only such objects under `gc/`.

**Fix.** Before its first commit, a coordinator deletes the view chains that reach beyond the log's end. It moves a `gc/tail` beyond that end to `gc/lost-tail`.
A purge deletes the files of statements that started beyond the log's end, and treats the unreferenced ones up to `gc/lost-tail` as its orphans.

**Failed attempt.** The first version deleted those files at the start. An independent model-run test of it started a coordinator with an empty disk while the entries were only misplaced, and lost acknowledged rows.
A start is no acceptance of a loss.

**Cost.** A start reads the last delta of each view.

**Test.** `LostTailMaintenanceTest.viewForgetsLostWrite`, `startKeepsFilesOfLostCommitsAndPurgeDeletesThem` and `purgeDeletesFileOfLossThatNoStartHasNoticed`.
