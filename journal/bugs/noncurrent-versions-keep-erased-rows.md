# Noncurrent S3 versions of backups and originals kept erased rows

**Found by** an independent model-run test of the operator's tools (backups), and a model-run review (originals).

**Symptom.** In a versioned bucket, `backup --update` left the erased rows as noncurrent versions, and a batch became `purged` once a delete marker
hid its adopted original.

**Cause.** Only the store's own objects were checked for versions.

**Fix.** A backup deletes the noncurrent versions of its objects, and all of its unfinished uploads. An original counts as deleted only if it has no
version.

**Cost.** Both buckets need `s3:GetBucketVersioning`, and versioned ones the permissions for versions.

**Test.** `PurgeTest.backupUpdateDeletesNoncurrentVersions` and `S3ObjectStoreTest.fileIsNotAbsentWhileBucketKeepsItsVersion`.
