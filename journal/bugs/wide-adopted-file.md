# Compacting a wide adopted file killed the workers

**Found by.** An independent model-run test of the connectors and stored formats.

**Symptom.** OPTIMIZE of one row group of 1 million rows and 70 columns exhausted heaps of 512 MiB, again after each restart.

**Cause.** Without an offset index, a decoder holds a whole chunk, and the rewrite read all columns together.

**Fix.** `ColumnGroupReader` decodes as many columns at a time as a quarter of the task's memory holds, spills them, and joins
them by position. Streaming the pages was rejected: a dictionary and a page of each column still take megabytes.

**Cost.** Such a file passes through the local disk once, and each adopted input's footer is read once more; not measured.

**Test.** `AdoptedColumnsTest.compactsRowGroupThatExceedsMemory` checks the rows. It cannot show the crash, which needs a worker
with a small heap.
