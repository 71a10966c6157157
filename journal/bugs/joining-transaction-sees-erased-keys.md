# A transaction saw the erased keys of a table that it had joined to a domain

**Found by** the project's own list of limits.

**Symptom.** Between the joining statement and COMMIT, queries returned the domain's erased customers.

**Cause.** Only the commit deleted them, because a validated read of the tombstones would conflict with each new request.

**Fix.** In a transaction block, or before another statement of its message, the statement deletes them from reads that are not validated. The commit repeats the deletion under its reservation.

**Cost.** A second scan of the key's column, if the domain has tombstones.

**Second fix.** The statements of an extended-protocol batch without `BEGIN` still saw the rows. Once the joining statement has run, it now deletes them unless the next message has arrived and is a Sync.

**Test.** `KeyCopyTest.joiningTransactionSeesNoErasedKeyAndBlocksNoRequest`, `laterStatementOfJoiningMessageSeesNoErasedKey` and `laterStatementOfJoiningBatchSeesNoErasedKey`.
