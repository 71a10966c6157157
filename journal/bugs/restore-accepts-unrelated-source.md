# A restore took its erasures from an unrelated warehouse

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With a mistyped path, or a new warehouse at the path of a lost one, `restore --erasures-from` exited with 0 and erased customers returned.

**Cause.** Any common table id counted as proof of descent, and the history tables have the same ids in every warehouse.

**Fix.** `ErasureSources` requires the backup's warehouse id, or a recorded restore from it at the backup's version or later. A source that only shares a user's table, such as an ancestor or a sibling, is unproven. Any other is refused outright.

**Open.** A backup does not store the version at which its warehouse was restored. As a source, it is checked only to end after the backup that is being restored.

**Cost.** A warehouse that one of the first three releases restored has no such record, and needs `--allow-unproven-erasures`.

**Test.** `RestoreAccountingTest`.
