# A sort key that repeats a volatile output failed beside QUALIFY

- **Found by:** an independent model-run test of the fixes of SQL results and views.
- **Symptom:** 42P10 for `SELECT DISTINCT random() + a AS x ... QUALIFY rank() OVER (ORDER BY x) < 20 ORDER BY random() + a`.
- **Cause:** QUALIFY replaces such an output by a column that is evaluated once, and the key no longer equalled it.
- **Fix:** the keys of ORDER BY and DISTINCT ON get the same replacement.
- **Cost:** none.
- **Test:** `binding.sql`.
