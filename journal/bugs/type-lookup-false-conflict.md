# A driver's lookup of a type failed a pinned transaction

- **Found by:** an independent model-run test of the validation of catalog queries.
- **Symptom:** a REPEATABLE READ transaction that wrote, and had queried `pg_type` or `'t'::regclass`, got 40001 after any concurrent DDL.
- **Cause:** every read of `system.schemas` or `system.relations`, on which those are defined, counted as a read of all definitions.
- **Fix:** `pg_type` records nothing, `pg_namespace` only the names of schemas, and `regclass` of a literal only that name in the schemas that are searched.
- **Failed attempts:** none.
- **Cost:** none. `regclass` of a parameter or a computed name, and a join with `pg_class` or `pg_attribute`, still read all definitions.
- **Test:** `CatalogValidationTest.validatesCatalogQueriesOfPinnedTransaction`.
