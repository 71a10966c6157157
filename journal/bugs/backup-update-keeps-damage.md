# An updated backup kept a damaged object

**Found by:** a model-run design review.

**Symptom:** `backup --update` exited with 0 over a truncated object, and the restore failed.

**Cause:** An object counted as copied if the target listed its name.

**Fix:** A run verifies each object that it would keep, and copies a damaged one again. A comparison of sizes was rejected, because it
misses changed bytes.

**Cost:** An update or a resumed backup reads all that it keeps. Not measured.

**Test:** `BackupTest.updateCopiesDamagedObjectsAgain`.
