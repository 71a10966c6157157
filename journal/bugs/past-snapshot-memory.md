# Time travel to many versions exhausted the coordinator's heap

**Found by:** a model-run design review, and confirmed while it was fixed.

**Symptom.** One query of 30 past versions of a small table ended a 256 MiB coordinator, whose warehouse then had 200 files of 1,000 columns in another table.

**Cause.** A version that is rebuilt from the store is a whole copy of the warehouse's metadata. The cache of such snapshots was bounded, but a statement kept each one that it had used.

**Fix.** `PastSnapshotMemory` shares each live version among statements, bounds concurrent loads, and refuses with 53200 a version that would take them all beyond a quarter of the heap. Two always fit, for `table_changes`.
A charge to the connection was rejected: it would count a shared version once for each reader, and would end while a cursor still holds the snapshot. So versions are held weakly, and a refusal follows a collection.

**Cost.** Near the limit, each new version costs a garbage collection. Loads are sized by the current metadata and the largest version seen since the start, so the first burst of loads of a far larger past is not bounded.

**Test:** `past_versions_crash_coordinator.py`.
