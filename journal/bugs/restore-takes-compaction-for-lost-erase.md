# A restore took a compaction of tombstones for a lost ERASE

**Found by** an occasional failure of `FreedSlotsTest`. `SequenceTest` had tolerated it.

**Symptom.** `restore --erasures-from` refused a running warehouse, whose log had supposedly lost an ERASE.

**Cause.** Any object of a table of tombstones counted as evidence if its statement began at the log's last version. A background compaction writes such objects before it commits.

**Fix.** Only a Parquet file with a hash that the live tombstones lack counts.

**Failed attempts.** None.

**Cost.** Such a file and the table's tombstones are read once more. A running ERASE still causes the refusal.

**Test.** `LaterErasuresTest.takesUncommittedTombstonesForLostEraseOnlyIfTheyAreNew`. `SequenceTest` no longer tolerates the refusal.
