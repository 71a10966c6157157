# `count(t.*)` counted the absent rows of a function

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL.
- **Symptom:** `count(t.*)` over `LEFT JOIN unnest(tags) t` was 1 for an empty array, and `to_jsonb(t.*)` wrapped the element in an object.
- **Cause:** `t.*` always bound as a record, although `t` is the scalar for a function with one column.
- **Fix:** both spellings are that scalar.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `binding.sql`, "the row of a function that returns scalars is that scalar".
