# An ALTER TABLE that changed nothing failed the table's writers

- **Found by:** an independent model-run test of the core.
- **Symptom:** a repeated `ADD COLUMN IF NOT EXISTS` gave an open UPDATE 40001.
- **Cause:** it logged a new schema version with an equal definition.
- **Fix:** it logs nothing.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `CatalogValidationTest.alterThatChangesNothingAbortsNoWriter`.
