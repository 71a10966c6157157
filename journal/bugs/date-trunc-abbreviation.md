# `date_trunc` in the zone `MSK` ignored Moscow's daylight saving time

- **Found by:** an independent model-run test of the fix for `MSK` literals.
- **Symptom:** `date_trunc('day', '2000-07-01 20:30+00', 'MSK')` was the day before PostgreSQL's.
- **Cause:** PostgreSQL reads such an abbreviation as its standard offset in literals and AT TIME ZONE, but as its whole zone in `date_trunc`. The earlier fix used the first meaning everywhere.
- **Fix:** `TruncateFunction` uses the zone. Every abbreviation that both systems know then agreed from 1977 to 2027, in `date_trunc`, AT TIME ZONE and literals.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `dates.sql`, "date_trunc reads MSK as the zone of Moscow".
