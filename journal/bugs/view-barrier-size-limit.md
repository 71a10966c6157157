# Size errors revealed a view's hidden rows

- **Found by:** an independent model-run test of access control and limits.
- **Symptom:** `upper(CASE WHEN <test> THEN <long string> END) = ''` raised 53200 exactly if a hidden row passed the test, so 20 queries found a salary.
- **Cause:** `ExpressionAnalysis.isLeakproof` knew of a size limit only for concatenation. A computed column of the view that could overflow was also inlined below the barrier.
- **Fix:** a condition passes a barrier only if it computes no variable-length value (but for a member of a `jsonb`), decodes no operand, passes no long constant to a function, and casts no date. The same test applies to the view's columns that it uses.
- **Cost:** not measured. Conditions such as `lower(name) = ...`, or on a computed column, are evaluated after the joins of a restricted view or a materialized WITH query.
- **Test:** `PlannerTest.pushesNoConditionWithASizeOrRangeLimitBelowABarrier`.
