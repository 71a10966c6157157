# Cached queries failed or stalled in an outage of the store

- **Found by:** an independent model-run test of views, caches and layouts.
- **Symptom:** 58030 for a query that joins a view's groups with a table, and 30 s of planning for a query with a filtered dimension, although the workers cached all tables.
- **Cause:** both scan the small table on the coordinator, whose cache may lack it.
- **Fix:** after an I/O error or 2 s, `CoordinatorScans` runs the same plan with its scans on the workers, and keeps doing so for [those tables](suspended-scans-stall-cached-queries.md) for 10 s. Giving up the view or the key filter instead would have made plans depend on timing.
- **Cost:** in such an outage, the queries that start in 2 of every 12 s wait 2 s.
- **Tests:** `ViewLimitsTest.cachedQueriesNeedNoStoreOnTheirCoordinator`.
