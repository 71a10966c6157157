# `search_path = pg_temp, public` created permanent tables

- **Found by:** an independent model-run test of clients.
- **Symptom:** CREATE TABLE made a table in `public` that other sessions saw. PostgreSQL makes a temporary one.
- **Cause:** the temporary schema does not count as existing, so the next schema was chosen.
- **Fix:** a path that starts with `pg_temp` selects it.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `SessionTest.createsTemporaryTableIfSearchPathStartsWithItsSchema`.
