# Large Parquet footers ended nodes

**Found by.** An independent model-run test of the connectors.

**Symptom.** ADD FILES of eight files with 13 MB footers ended a worker, and then the coordinator.

**Cause.** Sixteen footers were decoded at once, each into ten times its size, without a check of the heap.

**Fix.** `FooterMemory` decodes at most 16 MiB of large footers at once, and asks the heap's guard after each 256 KiB, so a footer that
does not fit gives 53200.

**Cost.** Reads of footers above 1 MiB wait for each other, also in scans.

**Test.** `FileMemoryTest`.
