# ADD FILES doubled rows with a NULL in their unique key

**Found by.** An independent model-run test of the loaders.

**Symptom.** A compacted file was adopted beside its sources.

**Cause.** A table with a unique key took no sample, but that key refuses no row with a NULL.

**Fix.** The sample is omitted only if the file's statistics prove that the key has no NULL.

**Test.** `RewrittenFilesTest.refusesCompactedFileWithNullKeys`.
