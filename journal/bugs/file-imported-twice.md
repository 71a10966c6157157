# Spark loses a row of a file that was imported twice

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** A source table listed one data file twice, with deletes for one entry. Through the catalog, Spark missed a live row, and failed after a DELETE.

**Cause.** Readers assign a deletion vector by path, so it applied to both entries.

**Fix.** `ReaderLimits.requireDistinctPaths` refuses the table until `OPTIMIZE`. Refusing the import would not have covered tables that exist, and SQL reads them correctly.

**Cost.** Each publication builds a set of the paths of adopted files.

**Test.** `PublishedMetadataTest.publishesFileThatWasImportedTwiceOnlyAfterRewrite`.
