# Stored views that call `pg_setting` failed

- **Found by:** an independent model-run test of upgrades.
- **Symptom:** 42883 for a view of the second release.
- **Cause:** the fix of `current_setting` removed this undocumented function, which it no longer needed.
- **Fix:** the function is back.
- **Cost:** none.
- **Test:** `settings.sql`, "pg_setting of earlier releases still reads a setting".
