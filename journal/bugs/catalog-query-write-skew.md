# SERIALIZABLE did not validate queries of the catalog

- **Found by:** an independent model-run test of the core.
- **Symptom:** two transactions each found in `information_schema.tables` that the other's table was absent, created their own, and both committed.
- **Cause:** the system tables read the snapshot without recording a read.
- **Fix:** in a pinned transaction, such a query records `CatalogRead.Definitions`, a digest of all permanent schemas, tables and views.
- **Rejected, not built:** validating `system.files` and its like, with which compaction would abort transactions. Comments, roles and privileges are not in the digest.
- **Cost:** such a transaction that also writes gets 40001 after any concurrent DDL, and its commit hashes the catalog.
- **Test:** `CatalogValidationTest.validatesCatalogQueriesOfPinnedTransaction`.
