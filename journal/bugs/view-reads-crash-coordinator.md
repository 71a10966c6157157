# Concurrent reads of a large view ended the coordinator

- **Found by:** an independent model-run test of views, caches and layouts.
- **Symptom:** OutOfMemoryError when 16 clients repeated a query whose view had 120,000 groups in 99 MB, on a heap of 1 GiB.
- **Cause:** each query built and copied a hash table of the selected groups outside any pool.
- **Fix:** a read reserves its hash tables, selections, joined and scanned output in the node's operator memory (`StateMemory`), until its execution is closed. After a refusal the query's own plan runs. The first MiB is reserved like a small task's, so large reads do not displace dashboards.
- **Cost:** a read that needs over half of the operator memory scans the table, after the part of the merge that fitted. A small read makes a few atomic additions for each batch.
- **Tests:** `ViewLimitsTest.readThatExceedsTheMemoryScansAndReleasesIt`.
