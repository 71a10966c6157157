# DROP FUNCTION ignored the parameter types

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL.
- **Symptom:** `DROP FUNCTION IF EXISTS f(text)` dropped `f(integer)`.
- **Cause:** the parser kept only the number of parameters.
- **Fix:** the statement drops the first function of the search path with those types. CREATE OR REPLACE compares signatures in the same way.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `binding.sql`, "DROP FUNCTION selects by the parameter types".
