# A worker applied the deletes of a lost history

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** After the store went back to an earlier copy, a worker that had kept running returned a deleted row and omitted a live one.

**Cause:** Its caches identify a file's deleted rows by their number, and were discarded only for another warehouse id.

**Fix:** Each statement carries its coordinator's log position. When a new coordinator checks a worker, the worker looks for its newest
position in the store, and starts with empty caches if that entry is gone. Hashing the deleted rows was rejected, because six caches depend
on the count.

**Test:** `WarehouseIdentityTest.workerThatOutlivesRollbackForgetsTheLostDeletes`.
