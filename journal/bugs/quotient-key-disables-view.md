# A query that grouped by a quotient used no view

- **Found by:** an independent model-run test of the fixes of SQL results and views.
- **Symptom:** `GROUP BY a * 100.0 / b` scanned the table despite a view by `(a, b)`. A view by that quotient lost all partitions at a small DELETE.
- **Cause:** since [an earlier fix](inexact-values-print-alike.md), the query also computes the minimum of its unrounded key. The first view lacked it, and the second could not subtract from it.
- **Fix:** a view groups by the unrounded key, and `ViewMatch` derives the minimum from a view's keys. Removed rows are then subtracted in the view's own groups.
- **Cost:** such a query copies the groups of each partition with pending removals. A quotient that reads a table which only the query joins still uses no view.
- **Test:** `InexactKeyViewTest`.
