# A deleted bucket kept a batch residual

**Found by** an independent model-run test of the fixes to purges.

**Symptom.** A batch never became `purged` if its adopted originals had been deleted together with their bucket.

**Cause.** The listing failed, and originals count as present after a failure.

**Fix.** The reply `NoSuchBucket` means that they are absent.

**Cost.** None.

**Test.** `S3ObjectStoreTest.fileOfDeletedBucketIsAbsent`.
