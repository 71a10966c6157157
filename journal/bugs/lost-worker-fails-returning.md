# A lost worker failed a write that was sending its RETURNING rows

- **Found by:** a model's review of the documented limits.
- **Symptom:** 58030, if a task had more than 1 MiB of such rows. The same happened to the main query of a writing WITH.
- **Cause:** only plans with one final stage were [spooled](../spooled-results.md). A rerun of the scan may give other rows, and so must replace the writers' files too, which the statement had already recorded.
- **Fix:** the rows are spooled before the statement takes the writers' outputs. No spool is published until all final stages are complete at once (`SpoolingCursor.awaitFinalOutputs`).
- **Cost:** a large result is written to the coordinator's disk once, and its first row waits for that.
- **Not fixed:** rows beyond `wharf.result_spool_limit` are still streamed. An export whose coordinator exits still leaves files without `_SUCCESS`, because no store publishes several files atomically.
- **Tests:** `LargeResultRecoveryTest.writeReturnsEveryRowOnce` and `SpooledResultSimulationTest.writeReturnsTheRowsThatItsWritersGotDespiteLostWorker`.
