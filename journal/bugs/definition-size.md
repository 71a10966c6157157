# Large view texts ended the coordinator at every restart

**Found by:** an independent model-run test of access control and stress.

**Symptom.** After 45 views of 8 MB, 1 GiB coordinators exited, and again after each restart.

**Cause.** Nothing bounded the definitions in a snapshot, and a checkpoint is encoded in memory.

**Fix.** `DefinitionLimit` bounds them in each transaction and, in the committer, in the warehouse. Replay has no limit, and a commit that
does not enlarge the catalog always passes, so an oversized catalog can be opened with a larger heap and shrunk.

**Cost.** Each commit that defines something visits all definitions. Not measured.

**Test:** `CoordinatorMemoryTest.limitsTheTotalSizeOfDefinitions`
