# `current_schema()` skipped `pg_temp`

- **Found by:** an independent model-run test of the fix for `pg_temp` in `search_path`.
- **Symptom:** with `search_path = pg_temp, public` it returned `public`, although tables were created in the temporary schema. With a missing schema before `pg_temp`, they were permanent.
- **Cause:** the function and the choice of a new table's schema had separate rules.
- **Fix:** both use `RelationResolver.getExistingSchemas`, which has the temporary schema if no existing one precedes it. `current_schemas` lists each schema once.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `settings.sql`, "the temporary schema is current if no other schema of the search path precedes it".
