# ADD FILES loaded the wrong column into a copy

- **Found by:** the project's list of known limits.
- **Symptom:** after `CREATE TABLE t AS SELECT id, depot AS hub, hub AS last_hub FROM original`, a file with `id` and `hub` was loaded into `hub` instead of `last_hub`.
- **Cause:** it looked like a file from before `last_hub` was added.
- **Fix:** `ShiftedNames` records `hub` as a former name of `last_hub`, so the file is refused as after RENAME COLUMN.
- **Rejected:** refusing every file that lacks a last column of a copy, which is ordinary.
- **Left:** the name is recorded only for a column that CREATE TABLE AS copies unchanged. An INSERT into an existing table records none, so `inserted_copy_loads_wrong_column.py` is expected to fail.
- **Test:** `AdoptedColumnsTest.refusesNameThatCopyGaveToEarlierColumn`.
