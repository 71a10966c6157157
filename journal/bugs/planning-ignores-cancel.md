# Planning ignored cancellation

- **Found by:** an independent model-run test of limits and cancellation.
- **Symptom:** 16 pairs of `::regclass::text` occupied a coordinator's threads for good.
- **Cause:** catalog functions repeat their arguments, and the optimizer walks that graph as a tree without a check.
- **Fix:** expanded functions and repeated subqueries count toward the limit of 1,000,000 repeated expressions (54001). Every traversal of an expression polls `PlanningCancellation`, which also yields the virtual thread.
- **Cost:** one scoped-value lookup for each visited expression; not measured.
- **Test:** `LargeStatementTest.refusesCatalogCastsThatExpandExponentially`.
