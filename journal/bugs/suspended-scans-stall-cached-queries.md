# One uncached table stalled cached queries in an outage of the store

- **Found by:** an independent model-run test of the fixes of SQL results and views.
- **Symptom:** a query that joins a view with a table in the coordinator's cache waited for the store, after another query had failed on an uncached table.
- **Cause:** [any failure](coordinator-scans-need-the-store.md) moved the scans of all tables to the workers for 10 s.
- **Fix:** only the scans of the same tables move, and only once the workers have succeeded. If they fail later, the coordinator tries again.
- **Cost:** each table pays the local timeout of 2 s separately.
- **Test:** `ViewLimitsTest.uncachedTableFailsNoQueryOfACachedOne`.
