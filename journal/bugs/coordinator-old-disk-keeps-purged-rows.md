# A coordinator with an old disk kept purged rows

**Found by.** An independent model-run test of erasure and undo.

**Symptom.** Its cache file held the erased name long after its start.

**Cause.** Only workers were asked whether they had missed a purge.

**Fix.** The leader asks the coordinators too, including itself. A random id for each disk was considered, so that a swapped disk
is listed as a residual copy. Nothing tells a wiped disk from a swapped one, so every restart with an empty disk would block all
purges until an administrator acts. It was [added later](swapped-disk-escapes-purge.md), with a test of the volume.

**Cost.** One request a second to each coordinator after the first purge. A restarted coordinator redacts the statements of its
first second.

**Test.** `PurgeProofTest.restartedCoordinatorAppliesEarlierPurge`.
