# `database.schema.function(...)` was a syntax error

- **Found by:** an independent model-run test of dbt and drivers.
- **Symptom:** no dbt model could call a dbt function.
- **Cause:** the parser accepted two parts in a call's name.
- **Fix:** it accepts three, and the binder checks the database as for a table.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `binding.sql`, "the name of a function may start with the database".
