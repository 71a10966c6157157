# Concurrent `table_changes` exhausted the heap

**Found by** the tests of limits, with `table_changes_crashes_coordinator.py`.

**Symptom.** Four queries over one DELETE of 120,000 files ended a coordinator of 512 MiB.

**Cause.** Each statement builds a new version of every changed file, and its tasks carry those descriptors. Nothing counted them.

**Fix.** `SnapshotCatalog` first reserves an estimate from `DifferenceMemory`, a quarter of the heap. A larger difference runs alone. The statement's results hold the reservation, because the tasks run while the client fetches.

**Rejected.** Sharing one difference between statements, which bounds neither different versions nor the tasks' copies. And the memory of prepared statements, which an idle cursor would have filled for all sessions.

**Cost.** An idle cursor on a large difference makes others fail with 53200 after 30 s. Differences below 1 MiB never wait.

**Test.** `DifferenceMemoryTest`, and the script.
