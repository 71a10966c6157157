# An ERASE on a temporary table made another user's dropped table unrestorable

**Found by** an independent model-run test of access control.

**Symptom.** RESTORE failed with 72000 after any user had created, erased from and dropped a temporary table of that name in one transaction.

**Cause.** No snapshot held that table, and `allMatch` on its empty list of definitions accepted every schema.

**Fix.** Its definitions are read from the log entry.

**Failed or rejected attempts.** None.

**Cost.** One read of a log entry in that case. Not measured.

**Test.** `ReplacedTableHistoryTest.tableOfOneCommitEndsHistoryOnlyInItsSchema`.
