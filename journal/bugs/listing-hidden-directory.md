# A hidden directory failed a listing

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** `backup --to` the store's parent directory ended with a stack trace.

**Cause:** A directory store descended into hidden directories, whose names it then refused.

**Fix:** It skips them.

**Test:** `StoreCommandsTest.backupRefusesParentDirectoryOfStore`.
