# On S3, a coordinator wrote into a restored warehouse

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** It acknowledged an INSERT into the restored log, which then no longer opened.

**Cause:** Only directory stores checked the warehouse id around writes.

**Fix:** The log verifies its tail before each entry. On S3 the id is also checked after a log write, and before a deletion or a write of
anything but a table object.

**Cost:** One more GET for each log entry and each deleted object.

**Test:** `SharedStoreTest.coordinatorThatOutlivesRestoreLeavesTheRestoredLogAlone`.
