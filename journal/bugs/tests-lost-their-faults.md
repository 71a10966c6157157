# Bug: fault tests no longer injected their faults

Two optimizations made tests pass without the interleaving that they describe. Two of those tests then failed intermittently.

| Test | What bypassed the fault | Fix |
| --- | --- | --- |
| `AutomaticViewTest.aSmallWriteDoesNotWaitForItsDeltas`, `MaterializedViewTest.scansAPartitionWhoseDeltaCouldNotBeComputed` | The files of a small write are inline, so no `.parquet` object was read. | The table stores its files, and the test requires the intercepted read. |
| `PurgeTest.purgeLeavesNoKeyInSpanningIndexes`, `rewriteThatBeganBeforeEraseCannotBringRowsBackAfterPurge` | A node hedges a paused put, and the hedge completed it before the purge. | `pauseNextCall` also holds the hedges. |
| `PurgeTest.queryThatReadFileBeforePurgeLeavesNothingInMemory` | Only the first read waited, so a hedge could answer before the purge. | All reads of the file wait. |

The spanning index test also waited until indexes covered all files after the purge. The policy leaves up to three files
uncovered, so the wait timed out when the indexer ran between two commits of the purge. It now adds eight files first.

**What failed.** When the hedged reads waited after reading, 6 of 23 runs got 72000, from a read that started after the
purge. When all got the first read's reply, 3 of 92 got XX001. The test now puts the object back before it releases the
reads, and passed 261 of 261 runs.

**Lesson.** A test that only checks the result after a fault must also assert that the fault occurred.
