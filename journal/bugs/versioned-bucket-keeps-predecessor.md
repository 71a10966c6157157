# A versioned bucket kept the files of an expired predecessor

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A table was rebuilt, and the old table's history expired before an ERASE. The batch became `purged`, but the old files remained as
noncurrent versions. So did a staging table that was dropped after the purge, and key sets that an earlier collection had deleted.

**Cause.** A collection only adds delete markers, and a purge deleted versions only under the prefixes of the tables that the snapshot still linked to it.

**Fix.** A purge deletes the noncurrent versions of all key sets, and of all tables that no retained snapshot holds. Once a warehouse has a purged batch,
`VACUUM RETAIN '0 seconds'` does so too.

**Failed or rejected attempts.** Deleting every noncurrent version under `data/` would also remove an operator's means to recover a lost file of an unrelated live table.
Deleting versions in each collection would require the permissions on versions from warehouses that never erase.

**Cost.** In a versioned bucket, each purge lists the versions under `data/` and `iceberg/`. Not measured. The versions of unrelated expired tables are deleted too.

**Test.** `VersionedStorePurgeTest`, and `S3ObjectStoreTest.deletesNoncurrentVersionsOnlyUnderPrefix` for the filter.
