# A numeric time zone read back as the opposite offset

- **Found by:** a model-run review of the fix of numeric time zones.
- **Symptom:** after `SET TIME ZONE -8`, `AT TIME ZONE current_setting('TimeZone')` used UTC+8.
- **Cause:** the setting kept the number, which is a POSIX offset everywhere else.
- **Fix:** the setting holds PostgreSQL's name, `<-08>+08`, which `TimeZones` reads.
- **Cost:** `SHOW TimeZone` prints that name.
- **Test:** `settings.sql`, "a numeric time zone reads back as the same offset".
