# REVERT stored NULL in a replaced column

**Found by** an independent model-run test of erasures and undo.

**Symptom.** After a column's type was changed by add, fill, drop and rename, REVERT reinserted rows with NULL in it. If it was the erase key, a later ERASE missed them.
RESTORE did the same if the column had been renamed since, or if the version lay between the ADD and the UPDATE.

**Cause.** REVERT read old rows by the present field ids. RESTORE found a predecessor only by the present name, and only for a column that the version lacked.

**Fix.** Both use `PastColumn`, which follows the recorded replacements. A row that has a value only in the predecessor fails the statement with 55000, unless RESTORE can convert it.

**Cost.** REVERT refuses such rows instead of converting them, because it would mix converted rows with those of an unknown UPDATE.

**Test.** `ReplacedColumnTest.revertStoresNoNullForReplacedColumn` and `restoreConvertsColumnThatWasReplacedAndRenamed`.
