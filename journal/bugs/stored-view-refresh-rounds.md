# REFRESH of a stored view rounded values

**Found by:** an independent model-run test of ordinary use with dbt.

**Symptom.** After a rebuild changed a column from integer to numeric, the view stored 2.50 as 3. Source columns that swapped their names swapped their values.

**Cause.** REFRESH kept the stored types and applied assignment casts, and a stored view recorded only the names of its source columns.

**Fix.** `MaterializedViewBinder.widenColumns` widens a column where ALTER TABLE could, keeps it where the conversion is exact, and otherwise fails with 42804. A new view also records its sources' column ids. Cost: a view of log format 4 has no ids, so it still follows names until it is created again.

**Test:** `scripts/stored-view-types.sql`.
