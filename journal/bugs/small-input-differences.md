# YMD, a number before hours, and two string types differed from PostgreSQL

- **Found by:** an independent model-run test of clients.
- **Symptom:** with `DateStyle = 'ISO, YMD'`, `'24-Jan-15'` was in 2015. `'1 12 hours'` was 12:00:01. `nullif(char(n), text)` and `max(varchar)` compared without trailing spaces.
- **Cause:** the order YMD was accepted but ignored, a number without a unit counted days only before a clock time, and both results kept their argument's type.
- **Fix:** `DateOrder.YMD` reads a short year first, a number before hours counts days, and both results are `text`, except in views of `dialect_version` 0.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `conversions.sql`, "NULLIF beside text, and the max of varchar, are text" and the case after it.
