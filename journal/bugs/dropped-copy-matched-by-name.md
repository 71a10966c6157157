# A dropped copy was matched by the names of its key and its source

**Found by** the project's list of known limits, and a review of [an earlier fix](purge-misses-copy-after-name-change.md).

**Symptom.** A batch stayed `purged` beside a dropped copy that had the key under another name, or only other columns, or that was indirect and compacted. A copy of a namesake in another schema made a dropped table's batch `residual`.

**Cause.** `DroppedCopies` looked for a column with the key's name, dated only direct copies, and compared table names without their schema.

**Fix.** A copy counts if the [column lineage](../column-lineage.md) leads from any column of the erased table to one of its own. It dates from its first recorded copy or rename. A dropped table's schema comes from its drop entry, or else from its lineage events.

**Failed attempts.** None.

**Cost.** A dropped aggregate of the erased table's values now reopens a batch too, until its history expires.

**Left.** A copy that a client carried leaves no record, and one that was compacted and then renamed has no date. A batch past its deadline stays `purged`, as it did beside the live copy: reopening it would [destroy the dropped table's history at once](dropped-copy-outlives-purge.md).

**Test.** `DroppedCopyTest`.
