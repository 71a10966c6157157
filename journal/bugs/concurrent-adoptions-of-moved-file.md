# Concurrent ADD FILES doubled a moved file

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** Two statements adopted one file under `hub=1/shift=2` and under `hub=1`, and both committed.

**Cause.** The commit repeated only the lookups of the recorded digests, not those of the [variants](moved-file-doubles-rows.md).

**Fix.** The variants are a read of the transaction, `CatalogRead.AbsentDigests`, so a concurrent load of one gives 40001. Storing them
in the log was rejected, since only the committing coordinator needs them.

**Cost.** The transaction holds at least nine more digests for each added file until its commit.

**Test.** `ChangedFilesTest.conflictsWithConcurrentAdoptionOfMovedFile`.
