# A vacuumed file was reported as lost while rows were streamed

**Found by.** A model-run review of the history checker's results.

**Symptom.** A cursor whose files VACUUM had removed failed with 58P01, the code of lost data, instead of 72000.

**Cause.** Only an error at the start of a statement was checked against the retention.

**Fix.** A query's result makes the same check when a batch fails.

**Cost.** None.

**Test.** `MissingObjectTest.reportsExpiredSnapshotWhileRowsAreStreamed`.
