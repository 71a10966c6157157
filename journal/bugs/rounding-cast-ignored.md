# A comparison ignored the rounding of `timestamptz(p)`

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL's.
- **Symptom:** `DELETE ... WHERE at::timestamptz(0) < '2024-01-02'` removed a row at 23:59:59.6.
- **Cause:** `CastUnwrapper` tested only the kind of the target type.
- **Fix:** only a cast to the unrounded type is removed.
- **Cost:** such a filter is evaluated for each row; not measured.
- **Test:** `conversions.sql`, "a comparison sees the rounding of a cast to timestamptz(p)".
