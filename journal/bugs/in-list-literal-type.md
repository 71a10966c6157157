# An IN list read a literal as an instant beside a date

- **Found by:** an independent model-run test of the fix for literals in prepared statements.
- **Symptom:** `'2024-01-01' IN (day, at)` in a prepared statement or a view became false after SET TIME ZONE. `'2024-01-01 10:00' IN (day, at)` was false in every zone.
- **Cause:** the list had one type, so the literal was fixed as an instant while the date followed the new zone. PostgreSQL compares each column by itself.
- **Fix:** a list with a literal and several date and time types follows PostgreSQL's rule. Views of `dialect_version` 0 keep the one type, because the second release stored such a literal in UTC, where its date is another.
- **Failed attempts:** none.
- **Cost:** stored views must be recreated to change.
- **Test:** `conversions.sql`, "a literal of an IN list takes the date or time type of each column"; `ViewDialectTest`.
