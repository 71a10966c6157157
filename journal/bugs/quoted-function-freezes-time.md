# A quoted function body kept the time of CREATE FUNCTION

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL.
- **Symptom:** `'now'`, `'today'` and literals without a zone never changed in `LANGUAGE sql AS '...'`.
- **Cause:** both forms of a body were stored like a view, with the values of their literals.
- **Fix:** a quoted body keeps its date and time literals. Earlier functions have lost theirs, and must be created again.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `binding.sql`, "a quoted function body reads its dates and times at each use".
