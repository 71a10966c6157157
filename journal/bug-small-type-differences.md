# NULLIF, `"char"` and a widened default differed from PostgreSQL

- **Found by:** independent model-run tests of SQL results and of everyday use.
- **Symptom:** `nullif(date, timestamp)` was a timestamp, `'abc'::"char"` had three characters, and `real DEFAULT '0.1'` became another number when the column was widened.
- **Cause:** NULLIF returned its promoted operand, `"char"` was `text`, and the default's text was read as the new type.
- **Fix:** NULLIF keeps a date's type, the cast truncates, and widening adds `::real` to a quoted default.
- **Cost:** none.
- **Test:** `conversions.sql`, "NULLIF keeps the type of a date"; `evolution.sql`, "a quoted default keeps its value when real is widened".
