# NULLIF, `"char"` and a widened default differed from PostgreSQL

- **Found by:** independent model-run tests of SQL results and of everyday use.
- **Symptom:** `nullif(date, timestamp)` was a timestamp, `'abc'::"char"` had three characters, and `real DEFAULT '0.1'` became another number when the column was widened.
- **Cause:** NULLIF returned its promoted operand, `"char"` was `text`, and the default's text was read as the new type.
- **Fix:** the cast truncates, and widening adds `::real` to a quoted default. NULLIF keeps the type of a date or a timestamp, except in a view whose new field `dialect_version` is 0, as in all that were stored before.
- **Failed attempt:** NULLIF kept a date's type. That changed the columns of stored views, so views over them raised 42804 after an upgrade, as an independent model-run test of the fix found. It was undone.
- **Cost:** a stored view keeps the old type until it is dropped and created again.
- **Test:** `conversions.sql`, the case on `"char"`; "NULLIF keeps the type of a date or a timestamp"; `ViewDialectTest`; `evolution.sql`, "a quoted default keeps its value when real is widened".
