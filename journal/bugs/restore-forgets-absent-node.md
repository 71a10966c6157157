# After a restore, a purge forgot the disk of an absent node

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A batch was `purged` while the cache of a stopped worker had the row.

**Cause.** A backup and a restore omitted the registrations under `nodes/`.

**Fix.** Both carry them as former nodes. When one of those starts on the restored store, all are registered again.

**Rejected.** Registering them always would leave every purge of a restore on new machines `residual`, for disks that belong to the original warehouse like its store.

**Cost.** One GET at the start of a node.

**Test.** `RestoreAccountingTest.purgeWaitsForAbsentNodeOnlyIfItsClusterServesTheRestoredStore`.
