# A purge was reported while cache files held the rows

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A batch became `purged` although a node's cache directory held the rows: after a restart with `--disk-cache 0`, or if the directory was
read-only.

**Cause.** A node confirmed the eviction from its index of cache files. A disabled cache has no index, and a failed deletion only logged a warning
after it had removed the index entry.

**Fix.** `DiskCacheSweeper` lists the directory at each purge, whether the cache is enabled or not, and fails the eviction with 58030 if a deletion
fails. A node with a disabled cache deletes the files at its start.

**Cost.** One listing of the cache directory for each purge. A read-only cache directory with purged rows keeps batches `rewritten`.

**Test.** `PurgeTest.purgeDeletesFilesOfDisabledDiskCache` and `purgeIsNotReportedWhileCacheFileCannotBeDeleted`.
