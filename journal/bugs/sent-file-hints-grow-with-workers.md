# The hints of sent files grew with the workers

**Found by** reading the code, during the tests of limits. No crash was observed.

**Cause.** `SentFiles` kept up to 150,000 entries for each worker, and files leave tables without notice. That allows over 3 GB with 300 workers.

**Fix.** The nodes divide a 32nd of the heap, and `HeapGuard` can drop all hints.

**Cost.** With 4 GiB and 300 workers, each has 4,600 hints, and 400,000 files on two replicas need 2,700. A worker whose hints overflow receives its descriptors once more. This was not measured on a cluster.

**Test.** `SentFilesTest`.
