# Converting `real[]` to `double precision[]` raised XX000

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL's.
- **Symptom:** a ClassCastException, also for TRY_CAST and `= ANY`.
- **Cause:** the row function read its operand as an exact number. Plain casts never reach it.
- **Fix:** it passes a float through.
- **Cost:** none.
- **Test:** `conversions.sql`, "an array of real converts to double precision".
