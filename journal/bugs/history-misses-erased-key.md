# Past versions showed erased rows in three cases

**Found by** an independent model-run test of write races (two leads), and the project's own list of limits.

**Symptom.** (1) A version before `ADD COLUMN ... DEFAULT 42` showed the rows erased by key 42. (2) A RESTORE revived a row that its own transaction
had re-keyed, deleted and erased. (3) A cut-off coordinator served past versions without the newest tombstones.

**Cause.** (1) Rows older than the history get no row tombstone, and the version lacks the column. (2) Only committed assignments were read. (3) Past
versions needed no fresh snapshot.

**Fix.** (1) The scan adds the key's column if it has an initial default. (2) The transaction's own files count. (3) Past versions of a table with an
`erase_key` need a fresh snapshot, unless the session chose `last_known`.

**Cost.** A cut-off coordinator refuses those queries with 57P03. It cannot know of an `erase_key` that was set after it was cut off.

**Test.** `ErasedHistoryTest.hidesVersionsFromBeforeColumnWithErasedDefault`, `restoreOmitsRowThatItsTransactionReassignedDeletedAndErased` and
`cutOffCoordinatorRefusesPastVersionsOfTableWithEraseKey`.
