# Concurrent `read_csv` queries ended the coordinator

**Found by.** An independent model-run test of the connectors.

**Symptom.** 40 queries of one 1.5 MB file exhausted a heap of 1 GiB.

**Cause.** The sample held a string for each field, once for each candidate delimiter, and reserved nothing.

**Fix.** `SampledRecords` keeps the bytes and decodes on access. The inference waits for 24 times the sample's size in the memory for
clients.

**Cost.** Inferences of large files queue, and fail with 53200 after 30 s.

**Test.** `FileMemoryTest`.
