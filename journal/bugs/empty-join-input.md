# A huge join ran although the other input was empty

- **Found by:** a model-run review of the project's recorded limits. An independent model-run test reproduced it.
- **Symptom:** UPDATE, DELETE and MERGE without a matching target row timed out beside a large self-join, as did a query with a skewed key.
- **Cause:** `EmptyInputGuard` skipped statements with a target, and trusted an estimate that assumes uniform keys.
- **Fix:** the decision no longer needs an estimate. When a stage with a join has run for 2 s and for half of its execution, `EmptyInputMonitor` probes the scans that would make it unnecessary.
  If one has no row even without its key sets, the execution starts again without that input. That scan is then in the read set with its own filter alone. No other statement's plan or read set changes.
- **Failed attempts:** the guard read a copy of the target, and treated every large join of a table with itself as huge. The copy has no key set, so all rows that match its filter were in the read set, and writers of other rows caused 40001. An independent model-run test of the fix found that.
  The first version of the present fix reported 0 bytes for the skipped aggregation. The rollup cache admitted it, and the next run computed it in full.
- **Cost:** 2 s before the skip, twice for a write that reserves its read set, and probes beside slow joins, which were not measured. After a skip, any concurrent row that matches the empty scan's filter conflicts, whatever its key.
- **Second fix:** an input that was empty only after a join or HAVING went unnoticed, and no plan that read a view could start again. `EmptinessProbe` now also tests the whole other input, with its producers and without key sets.
  Such a probe may be slow itself, so it ends at a third of the execution's age, and starts again when that has tripled. All its scans join the read set. Its cost beside joins that are rightly slow was not measured.
  Reading the row count of the running execution's finished stage would have cost nothing, but misses an input that shares the join's fragment or waits for the slow side's key set. It was not built.
- **Limits:** a whole input is tested only if it is repeatable. Nothing is skipped if the plan reads COPY's input, a file or a system table, or if two consumers share the slow input.
- **Test:** `LargeStatementTest.skipsHugeJoinBesideEmptyInput`, `SkippedJoinInputTest` and `empty_input_not_noticed.py`. `self_join_source_false_conflict.py` shows the first failed attempt. [An empty cached rollup](cached-rollup-prevents-skip.md) has its own entry.
