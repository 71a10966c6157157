# Recently changed time zones, and MSK, were an hour off

- **Found by:** a model-run review of the project's recorded limits. A model-run comparison with PostgreSQL found MSK.
- **Symptom:** America/Vancouver and America/Edmonton in the winter of 2026, and `2000-05-05 23:59 MSK`.
- **Cause:** the JDK had the rules of 2026a. MSK was read as Europe/Moscow, with its daylight saving time.
- **Fix:** from 2025 on, `ZoneConverter` uses Joda-Time's rules (2026f) if they are newer than the JDK's. Using them for all dates was tried and dropped: over 100 zones then changed before 1970. MSK has its own rules.
- **Cost:** local times change in those zones. The hourly offsets of all zones from December 2024 to 2027 equal those of a PostgreSQL with 2026c, except in Havana, Winnipeg and Inuvik and their aliases, for which the newer data has other rules from late 2026. The IANA source files in Joda-Time 2.15.1 state those of Havana and Winnipeg, and Python's `tzdata` (2026d) confirms Inuvik's. From 1977 to September 2026, samples of the three zones at 7-hour intervals equal PostgreSQL's.
- **Test:** `dates.sql`, "time zone rules do not depend on the age of the JDK" and "MSK has no daylight saving time".
