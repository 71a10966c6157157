# Some incremental views were never built or never used

- **Found by:** an independent model-run test of clients, and the second case by the test of its fix.
- **Symptom:** a view that aggregates `text_column::date` was accepted as incremental, and never built. One with `to_date`, or `date_trunc` of a `timestamptz`, was built but served no query. Results stayed right.
- **Cause:** the binder and the view's planner had different rules for expressions that read the time, as `'today'::date` does. And declared views had the date order MDY, which no session has.
- **Fix:** both use `Expressions.dependsOnStatement`. The binder ignores constants and unused columns, which the optimizer removes. Declared views have the default date order.
- **Failed attempts:** none.
- **Cost:** a new view with such a cast is a stored view.
- **Test:** `MaterializedViewTest.isIncrementalUnlessItAggregatesTextThatIsCastToADate`.
