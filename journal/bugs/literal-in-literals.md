# Two literals of an IN test took the type of a column in its list

- **Found by:** an independent model-run test of recent SQL fixes.
- **Symptom:** `'2024-03-10 02:30' IN ('2024-03-10', day)` held for every row.
- **Cause:** the whole list had one type, so both literals became the same date. PostgreSQL compares them as text.
- **Fix:** such a list is split into its constants and its columns, as one with floats is.
- **Failed attempts:** none.
- **Cost:** views of earlier releases keep their results.
- **Test:** `conversions.sql`, "a literal is compared as text with a literal of an IN list that has columns".
