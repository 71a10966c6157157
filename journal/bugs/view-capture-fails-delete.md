# A view made a DELETE fail

- **Found by:** an independent model-run test of views, caches and layouts.
- **Symptom:** 53400 under a `temp_file_limit` of 100 MB, for a DELETE that succeeded without a view of a wide column.
- **Cause:** `RowCapture` sends the views' columns of all matching rows through an exchange of the write's own plan, and applies its limits only behind it.
- **Fix:** after 53100, 53200 or 53400 the write runs again without the capture. A limit on the rows' width was rejected, because many narrow rows fail in the same way.
- **Cost:** such a write runs twice.
- **Tests:** `ViewLimitsTest.capturedRowsFailNoDelete`.
