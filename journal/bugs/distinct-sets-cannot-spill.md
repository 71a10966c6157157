# Some distinct counts failed instead of spilling

- **Found by:** an independent model-run test of the speed changes.
- **Symptom:** `count(DISTINCT)` failed with 53200 beside `sum` or `avg`, and for a timestamp. Under a small `wharf.max_memory`, a plain one failed once the workers had its bucket slices.
- **Cause:** one group's set cannot spill, so a plan must divide it. Ranges did so only for one integer argument, beside calls whose states are their results. Over slices, their threshold ignored the memory.
- **Fix:** the planner compares the estimated sets with an eighth of the heap or of the user's limit. Above that, slices use ranges, now beside any call. Counts that ranges cannot divide are grouped by their argument first, like those of text.
- **Rejected:** grouping every such count, which would add a scan to dashboards whose sets fit.
- **Cost:** a second scan for the queries above that limit. The coordinator's heap stands for the workers', and a set that is underestimated eightfold can still fail.
- **Grouping sets,** which a later model-run test found, failed too. Their keys have no estimates, so such a query seemed to have too many groups for these plans. Its total is one group in any case.
  The columns that all sets share now have estimates, and the counts are grouped by their argument first if the sets by the shared keys exceed the limit. Estimates for the other keys were rejected, since they would change the plans of all such queries.
  The first version used that limit for text too, whose size it underestimates. Text is now always grouped first, as without grouping sets.
- **Tests:** `DistinctCountTest.spillsSetsThatRangesCannotDivide` and `spillsSetsOfGroupingSets`, `rollup_distinct_count_does_not_spill.py`, `BucketSliceTest.dividesSetsThatExceedTheUsersMemory`.
