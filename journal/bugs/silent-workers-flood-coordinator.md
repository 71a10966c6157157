# Silent workers made the coordinator run out of heap

- **Found by:** an independent model-run test of distributed execution under faults.
- **Symptom:** 36 workers were paused for 8 s beside nine large statements. Most failed with 53200, and the coordinator exited.
- **Cause:** every worker's task moved to the coordinator at once, and stayed there after the workers had resumed.
- **Invariant:** the coordinator runs at most one such task of a stage at a time.
- **Fix:** `RetryPolicy.placeTask` leaves the others pending, so they go to the first workers that answer again.
- **Not done:** a limit for the whole node. The coordinator can still run one such task for each stage of each admitted statement.
- **Cost:** without workers, the tasks of a stage run in sequence, each with all threads. Not measured.
- **Test:** `CorrelatedLossTest.coordinatorRunsOneTaskOfSilentWorkersAtATime`.
