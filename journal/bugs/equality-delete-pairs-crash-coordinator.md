# An import with many equality deletes ended the coordinator

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** 5,000 upsert commits of one row exhausted a heap of 1 GiB.

**Cause.** Each pair of a data file and a later delete file had its own objects, and its own copy of the path in a worker's request.

**Fix.** A delete file is converted once. A pair takes one reference, which is charged to the statement's memory, and one bit of a
request.

**Test.** `ImportMemoryTest.importsMillionsOfPairsOfDataAndDeleteFiles`.
