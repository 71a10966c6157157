# Views and files of lost commits survived the recovery

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the loss of the last entries was accepted, a materialized view kept a lost DELETE. A batch was `purged` beside the file of a lost UPDATE.

**Cause.** Both name a snapshot only by its sequence, which the log reuses. The start deleted only such objects under `gc/`.

**Fix.** Before its first commit, a coordinator deletes the view chains that reach beyond the log's end. If any object shows a loss, or `gc/tail` is absent, it also deletes the table objects of statements that started beyond it.
A purge does the same with its own listing, which covers a loss that no object showed.

**Rejected.** Listing `data/` at every start would delay each replaced coordinator by one request for each 1,000 objects.

**Cost.** A start reads the last delta of each view. The first start after an upgrade, a restore or a loss lists `data/`.

**Test.** `LostTailMaintenanceTest.viewForgetsLostWrite`, `startDeletesFilesOfLostCommits` and `purgeDeletesFileOfLossThatNoStartHasNoticed`.
