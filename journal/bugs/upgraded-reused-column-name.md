# A column name that an earlier release had reused loaded into the wrong column

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An earlier release renamed `hub` to `origin_hub` and added a new `hub`. After the upgrade, ADD FILES put an old file's `hub` into the new column.

**Cause.** [`unknown_former_names`](unrecorded-former-name.md) refused only files with an unknown name, and a reused name is known.

**Fix.** It also refuses (42702) a file that lacks a column and has a later one, unless an adopted file has used that name.

**Rejected.** Refusing every file that lacks a column: files from before an ADD COLUMN are ordinary. So a name that passed to an earlier column, by two renames, goes unnoticed.

**Cost.** If the first files of such a table omit a column that is not the last, it needs one ALTER TABLE.

**Test.** `AdoptedColumnsTest.refusesNameThatLaterColumnMayHaveTakenFromMissingOne`.
