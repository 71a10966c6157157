# Writers of different rows conflicted under a correlated EXISTS

- **Found by:** an independent model-run test of the fixes of access control.
- **Symptom:** under `USING (EXISTS (SELECT FROM clearances WHERE level <= max_level))`, a DELETE of one row got 40001 after an UPDATE of another.
- **Cause:** only [uncorrelated subqueries](policies-cause-needless-conflicts.md) were evaluated for the read set, which therefore had the whole table.
- **Fix:** `PolicyFilter` moves the correlated conjuncts of the WHERE clause into the test of an ANY, whose rows are then evaluated. NULL becomes false, which matters under NOT.
  The reads of an evaluation that found too many rows are now discarded, since the read set does not depend on it.
- **Regression of the first version:** under `EXISTS (SELECT FROM customers c WHERE c.id = customer_id)`, a write of one customer's orders conflicted with changes of every customer. The statement's comparisons of the equated column now filter the subquery too, which also helps with a large parent table.
- **Cost:** one query of at most 513 rows for each such subquery. The write conflicts with a change of any row that the uncorrelated conjuncts and those comparisons select.
- **Left:** [other correlated subqueries, and large ones](open-needless-conflicts.md).
- **Tests:** `ResponsibleRoleTest.writeUnderCorrelatedPolicyConflictsWithExactlyItsVisibleRows` and `conditionOnCorrelatedColumnNarrowsConflictsInBothTables`, and `correlated_policy_makes_all_writes_conflict.py`.
  In `conflictDoesNotDependOnHiddenValue`, both guesses under EXISTS now commit, and a correlated count took over the case in which both conflict.
