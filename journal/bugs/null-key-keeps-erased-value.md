# A view's NULL key could store an erased value

**Found by** `MaterializedViewTest.aPurgeLeavesNoErasedValueInASegment`, on a [build with frequent background rounds](../test-races.md). It failed in 9 of 80 runs. The test was right.

**Symptom.** After a completed purge, the stored base of a materialized view had the erased row's text in the place of a NULL key. No query returned it.

**Cause.** The value that a column stores for a NULL row is unspecified, and may be that of any other row of its batch. A view's states kept those bytes, and a purge keeps the states of the surviving groups.
Which value a NULL key got depended on the files and their order, so on a background compaction.

**Fix.** `Batches.copyWithoutDictionaries`, through which all states are built and loaded, clears the NULL rows of every type.

**Stored data.** The leader replaces each stored base within seconds after its start.

**Test:** `BatchesTest.copyForCacheStoresNoValueInNullRow`.
