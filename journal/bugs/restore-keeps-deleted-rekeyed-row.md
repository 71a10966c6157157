# A restore returned a row that history hides

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the backup, a row got key 42, got its old key back, and was deleted. After `ERASE` of 42, time travel omitted it, and `restore --erasures-from` returned it.

**Cause.** The restore exempted every row whose last key was the backup's. Time travel exempts it only while it is live.

**Fix.** If there are such rows, the restore looks for their ids among the source's live rows.

**Cost.** It then reads the row ids of the source's table, and an unreadable file makes the erasures unproven. As in time travel, such a row is omitted even if it was deleted after the ERASE.

**Test.** `LaterErasuresTest.deletesRowThatWasDeletedAfterItsAssignmentWasUndone`.
