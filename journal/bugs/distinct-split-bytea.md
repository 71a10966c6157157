# `max_by` of a `bytea` was wrong beside a large distinct count

- **Found by:** an independent model-run test of distributed execution.
- **Symptom:** NULL or XX000 on three or more workers.
- **Cause:** `DistinctSplitter` took a result for a state because both are `bytea`.
- **Fix:** a call with a `bytea` state prevents the split.
- **Cost:** `min` and `max` of a `bytea` prevent it too; not measured.
- **Test:** `LargeClusterPlannerTest.splitsDistinctCountOnlyBesideCallsWhoseResultIsTheirState`.
