# A chunk that starts with an empty page was called corrupt

**Found by.** An independent model-run test of the connectors.

**Symptom.** A valid public sample file was refused with XX001.

**Cause.** The bytes before the first page with rows were always decoded as a dictionary.

**Fix.** An empty data page there means that the chunk has no dictionary.

**Test.** `UnusualParquetTest.readsChunkThatStartsWithEmptyPage`.
