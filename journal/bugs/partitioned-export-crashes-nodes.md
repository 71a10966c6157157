# An export of many wide partitions ended the workers

**Found by.** An independent model-run test of the connectors.

**Symptom.** 8,000 partitions of 200 columns exhausted heaps of 600 MiB.

**Cause.** An open file reserved 16 KiB, whatever its number of columns, and a task that the heap's guard had failed kept opening files
until the end of its batch.

**Fix.** A file also reserves 2 KiB for each column, and each write checks for cancellation.

**Cost.** Such an export writes more and smaller files when memory is short.

**Test.** `FileMemoryTest`.
