# CREATE VIEW and CREATE FUNCTION needed the settings that they read

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL.
- **Symptom:** both failed with 42704 for `current_setting` of a name that the creating session had not set.
- **Cause:** the check of the definition bound it as a query that runs.
- **Fix:** only a use of the view or the function requires the setting.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `binding.sql`, "a view or a function may read a setting that its creator lacks".
