# A MERGE during the loss of a zone made all bucket slices stale

- **Found by:** the second run of a zone's loss under load, on 100 workers.
- **Symptom:** after the MERGE, an aggregation that had read slices in 84 ms shuffled instead, and took 270 ms or more until the run ended.
- **Cause:** no load of slices ran while any owner was down or joining.
- **Fix:** loads skip a lost owner if its bucket's second owner is usable. [The decision](../zone-loss-under-load.md#the-second-run-on-100-workers) has the options and the cost.
- **Tests:** `BucketSliceTest.followsLargeChangesWhileOwnersAreLost` and `SliceLayoutTest`.
