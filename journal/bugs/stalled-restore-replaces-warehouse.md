# A stalled restore replaced the warehouse that its rerun had created

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A restore was suspended near its end. The operator ran it again, started nodes, and clients committed. The first run then continued, and exited with 0. After a restart, those commits were gone, and an erased customer was back.

**Cause.** It checked the marker once, and then deleted all checkpoints and overwrote the first slot without a condition.

**Fix.** A run appends its new warehouse id to the marker with a conditional write, and replaces exactly that marker by entry 0. So only the last run that has appended can finish.
It replaces a checkpoint only if that still is what it read before appending. It deletes leftovers only after it has finished, because no store offers a conditional deletion.

**Rejected.** Only making the last write conditional: the stalled run would still delete or replace the other's checkpoint. Checking the marker again before each step leaves the same gap.

**Cost.** A restore needs `If-Match`, as purges do. A crash just after the last write leaves an earlier run's objects to garbage collection. If an interrupted run wrote a later checkpoint than its rerun would, the rerun is refused.

**Left.** A stalled run can still add objects, including a checkpoint at a version for which the live warehouse has none.

**Test.** `BackupTest.stalledRestoreLeavesResultOfItsRerunIntact` stalls before each call in turn.
