# WITH TIES compared only the first fields of a row

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL's.
- **Symptom:** `ORDER BY (a, b) FETCH FIRST 1 ROW WITH TIES` in a DELETE removed 50 rows instead of 1.
- **Cause:** a row becomes one sort key for each field, but `LimitBinder` took one key for each ORDER BY item, and treated the rest as those of a set-returning function.
- **Fix:** `SortExpression.countKeys` counts the fields, beside the code that expands them. It costs nothing.
- **Test:** `implicit-order.sql`, "WITH TIES compares every field of a row".
