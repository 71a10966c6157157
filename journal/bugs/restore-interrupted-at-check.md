# A restore refused its own check object

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** A restore that was killed during its put-if-absent check failed at every later run with "the target is not empty".

**Cause:** `StoreContent.claim` counted the object under `checks/`.

**Fix:** It ignores that prefix.

**Test:** `BackupTest.restoreResumesAfterItsCheckOfTheTargetWasInterrupted`.
