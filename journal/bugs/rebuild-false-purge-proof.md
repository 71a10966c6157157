# After a rebuild, the proof of a purge named the wrong batch

**Found by** an independent model-run review of the code.

**Symptom.** `system.erasures` showed the version of an ERASE as `purged`, because the old table was dropped, while the rebuilt table's files held the
rows. Their deadline also started again.

**Cause.** The batch of `ERASE ... LIKE` began at its own version and time.

**Fix.** The statement looks up the oldest tombstone that it copies, and its batch takes over the first version and the running deadline of the
source's batches from there.

**Cost.** One more scan of the tombstones. The ranges of a table's batches can overlap.

**Test.** `ErasedHistoryTest.batchOfRebuiltTableHasVersionAndDeadlineOfRepeatedErase`.
