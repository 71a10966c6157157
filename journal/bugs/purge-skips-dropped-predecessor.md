# A purge left the files of a dropped table of the same name

**Found by** the project's own list of limits.

**Symptom.** After a rebuild and an ERASE, the batch became `purged` while the old table's files held the rows, for up to 7 days.

**Cause.** Only the erased table's watermark was raised, although the old table's history was already unreadable.

**Fix.** `PurgedHistory` also expires the dropped tables that had the name, and the batch waits for their collection and redaction.

**Cost.** None. A table that was dropped before the last checkpoint of an earlier release is not known.

**Test.** `PurgeTest.purgeDeletesHistoryOfDroppedTableOfItsName`.
