# A full S3 store gave an I/O error or an unknown outcome

**Found by.** A model-run review of the loading code.

**Symptom.** A write that S3 refused with status 507 did not fail with 53100, as it does on a full directory.

**Cause.** `S3ObjectStore` treated 507 like any other failure.

**Fix.** It raises 53100 if the first attempt is refused. After a retry, an earlier attempt may have written the object, so the outcome
stays unknown.

**Cost.** None.

**Test.** `S3ResponsesTest.reportsFullStoreUnlessEarlierAttemptMayHaveWritten`.
