# `search_path` was not read as identifiers

- **Found by:** an independent model-run test of clients.
- **Symptom:** with the start-up value `Staging,public`, `DELETE FROM shipments` emptied the table of `public`.
- **Cause:** the value was split at commas and stripped of quotes, without folding case.
- **Fix:** `SearchPaths` parses identifiers, and SET quotes its values. A role's default that an earlier release stored without quotes keeps its letter case.
- **Cost:** `SET search_path = 'a, b'` now names one schema, as in PostgreSQL.
- **Test:** `settings.sql`, "search_path is a list of identifiers", and `SessionSettingsTest`.
