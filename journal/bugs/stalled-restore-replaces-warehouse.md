# A stalled restore replaced the warehouse that its rerun had created

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A restore was suspended near its end. The operator ran it again, started nodes, and clients committed. The first run then continued, and exited with 0. After a restart, those commits were gone, and an erased customer was back.

**Cause.** It checked the marker once, and then deleted all checkpoints and overwrote the first slot without a condition.

**Fix.** A run appends its new warehouse id to the marker with a conditional write, and replaces exactly that marker by entry 0. So only the last run that has appended can finish.
It replaces a checkpoint only if that still is what it read before appending. It deletes leftovers only after it has finished, because no store offers a conditional deletion.

**Rejected.** Only making the last write conditional: the stalled run would still delete or replace the other's checkpoint. Checking the marker again before each step leaves the same gap.

**Cost.** A restore needs `If-Match`, as purges do. A crash just after the last write leaves an earlier run's objects to garbage collection. If an interrupted run wrote a later checkpoint than its rerun would, the rerun is refused.

**A delayed checkpoint.** A run could still stall just before its checkpoint. If the rerun had a lower version, as with `--ignore-later-erasures`, that checkpoint became the newest, and the warehouse no longer opened (XX001).
A run now appends its version to the marker too, and a rerun with a lower one is refused. A delayed checkpoint below the log's start is never loaded for a retained version.

**Left.** A stalled run can still copy files that the new warehouse has purged meanwhile. No snapshot names them, so no row returns, and VACUUM deletes them.
No store can make a write conditional on another object. The run could delete its files after it has lost, but the live warehouse may need those of the same names, and a killed run deletes nothing.

**Test.** `BackupTest.stalledRestoreLeavesResultOfItsRerunIntact` stalls before each call in turn. `rerunCannotStartLogBelowCheckpointOfStalledRestore` has the checkpoint, and `purgedFileThatStalledRestoreCopiesAgainIsUnusedAndCollected` has an assertion that is expected to fail for what is left.
