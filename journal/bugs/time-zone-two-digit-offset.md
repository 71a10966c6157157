# `SET TIME ZONE '+02'` selected UTC-2

- **Found by:** an independent model-run test of clients.
- **Symptom:** timestamps without an offset were stored and compared four hours off.
- **Cause:** the pattern for a number of hours had no leading zero, so the text was read as a POSIX zone, whose sign is inverted.
- **Fix:** every decimal number is hours east, fractions included.
- **Cost:** none.
- **Test:** `settings.sql`, "a number as the time zone is hours east of UTC".
