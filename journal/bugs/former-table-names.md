# A replaced table was recognized only by its present name

**Found by** a model-run review of the code, and independent model-run tests of clients and of write races.

**Symptom.** ADD FILES doubled rows after a rebuild whose DROP and RENAME committed separately, that created the new table under the freed name, or
that followed ADD FILES in its transaction. A RESTORE missed a concurrent ERASE on a successor that was then renamed. A renamed and dropped table
could be restored with the customer that its successor had erased.

**Cause.** A snapshot did not know which tables had had a name, and a rename read the replaced table as committed.

**Fix.** `FormerNames` keeps each lost name until its history expires. A rename inherits from the name's last holder as the transaction left it, and
so does a write that copies that table's rows. `CatalogRead.NoErasure` and `ReplacedTableHistory` check former names too.

**Cost.** Checkpoints hold the names of the last 7 days' drops and renames. A checkpoint of an earlier release lacks those before it.

**Test.** `AdoptedLocationsTest` and `ReplacedTableHistoryTest`.
