# Concurrent `read_csv` of a gzip file failed instead of waiting

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** Some of 12 clients got 53200.

**Cause.** The sample first reserved memory for the compressed size. An account that holds memory must not wait for more.

**Fix.** If the text is longer than the file, the inference releases its reservation, waits for that of a whole sample, and reads
again.

**Cost.** The start of such a file is read twice, and the smallest one may reserve 24 MiB.

**Test.** `FileMemoryTest.sessionsWaitForTheSampleOfCompressedCsv`.
