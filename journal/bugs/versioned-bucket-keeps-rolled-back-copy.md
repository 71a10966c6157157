# A versioned bucket kept a rolled-back copy beside a purged batch

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A transaction copied an erased table's rows into another live table, and was rolled back. A collection deleted its file before the purge did. The batch became `purged`, and the file remained as a noncurrent version.

**Cause.** A purge deleted the versions of only those orphans that its own listing found.

**Fix.** It lists the noncurrent versions too, and deletes those from before the purge whose object no retained version names.

**Rejected.** Deleting an orphan's versions in the collection that deletes it. A collection cannot tell an orphan from an expired file, and a crash between the two deletions would lose the name.

**Cost.** A purge also deletes the versions of other tables' expired files, since nothing tells them from orphans. Those of files that a retained version needs stay, so an operator can still recover a lost one.
Each purge and each audit of orphans lists the versions under `data/` once more. Not measured.

**Test.** `VersionedStorePurgeTest.purgeDeletesVersionsOfCollectedRolledBackCopy`. The test of key sets expected the versions of another table's expired files to stay, and now expects that of its live files.
