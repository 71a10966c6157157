# A former column name was lost

**Found by** an independent model-run test of the clients.

**Symptom.** A file with a renamed column's former name read NULL if a column of that name had been added and dropped, if the rebuilt table's column was renamed before the swap,
or if two columns had had the name before a rebuild. So did a rebuild that renamed a column by an alias.

**Cause.** DROP COLUMN removed the former name, and a rebuild matched only present names and copied no `later_holders`.

**Fix.** A rebuild also matches the successor's former names. The other cases set [`unknown_former_names`](unrecorded-former-name.md), so such a file is refused with 42702.

**Cost.** After a rebuild that both drops and adds a column, files of the old form need the option reset.

**Test.** `AdoptedColumnsTest.refusesNameThatMayMeanMissingColumn` and `keepsFirstMeaningOfFormerName`.
