# psql's `\l+` listed no database

- **Found by:** an independent model-run test of dbt and drivers.
- **Symptom:** it printed no row, and no error.
- **Cause:** it joins `pg_tablespace`, which was empty.
- **Fix:** the database is in `pg_default`.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `binding.sql`, "the database has a tablespace".
