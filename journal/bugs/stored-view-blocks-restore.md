# A stored view blocked the restore of later erasures

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `restore --erasures-from` failed even with `--allow-unproven-erasures` if the backup had a stored view of a table that got its erase key later.

**Cause.** The restore gives the table its erase key, which no table with a stored view may get.

**Fix.** The restore drops such views first, as the source had to, and names each in a warning.

**Cost.** None.

**Test.** `RestoreAccountingTest.omitsStoredViewsOfTableThatGotEraseKey`.
