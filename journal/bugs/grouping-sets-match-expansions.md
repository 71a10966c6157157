# Grouping sets matched keys inside the binder's expansions

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL.
- **Symptom:** with the sets `(k), (k = 1)`, `CASE k WHEN 1` took its ELSE branch for 1. NULLIF, IS NOT NULL, NOT LIKE, NOT IN and `num_nulls` were affected too.
- **Cause:** keys were matched against bound expressions, in which those constructs contain `k = 1` and the like.
- **Fix:** `SelectCalls` records which bound nodes the query wrote. Any other node stands for a key only if the other keys cannot compute it.
- **Failed attempts:** hiding the body of an inlined function from the keys. PostgreSQL matches them there too.
- **Cost:** none known.
- **Test:** `binding.sql`, "grouping sets match expressions as they are written".
