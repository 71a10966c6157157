# OVERLAPS dropped the time of a literal beside dates

- **Found by:** an independent model-run test of recent SQL fixes.
- **Symptom:** `(first_day, last_day) OVERLAPS ('2024-03-09', '2024-03-10 08:00')` missed a period that starts on March 10.
- **Cause:** the bounds took their common type, `date`. PostgreSQL has no OVERLAPS of dates, and reads the literal as `timestamptz`.
- **Fix:** a literal beside a date is a `timestamptz`, unless a bound is a `timestamp`.
- **Failed attempts:** none.
- **Cost:** views of earlier releases keep their results.
- **Test:** `conversions.sql`, "OVERLAPS reads a literal beside dates as an instant".
