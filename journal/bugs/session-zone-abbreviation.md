# A JVM's zone IST or PST selected another session zone

- **Found by:** an independent model-run test of clients.
- **Symptom:** pgjdbc sends the JVM's zone id, so a client in India stored local times of UTC+2.
- **Cause:** the session's zone accepted the abbreviations that are meant for literals.
- **Fix:** such a name raises 22023, as in PostgreSQL. A role's stored default keeps its meaning, UTC+2 for `IST`, so that the role can still connect.
- **Cost:** clients that set an abbreviation must use an IANA name.
- **Test:** `settings.sql`, "an abbreviation is no session time zone".
