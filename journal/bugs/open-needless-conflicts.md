# Three needless conflicts remain

- **Found by:** independent model-run tests of the fixes of conflicts and of access control.
- **State:** not fixed. Each gives 40001, and loses nothing. A retry on the same connection wins.

| Symptom | Cause | What was tried | Script |
|---|---|---|---|
| The first run on each coordinator of a long job that copies a table to a temporary one, another schema or other columns, and then changes it, gets 40001 beside writers. A regression | [The copy does not reserve its source](../source-reads.md#what-it-costs), because it looks like a dbt model until a later statement | Later runs reserve, and so does [a plain rebuild](first-rebuild-loses.md). Reserving at once would stop a stream during every long model | `first_long_staging_job_does_not_reserve.py` |
| Under a policy with `pg_has_role`, a subquery of over 512 rows, or a correlated one other than EXISTS, writers of different rows conflict unless their condition is on the unique key. A regression | A read set cannot hold such a policy, and the condition alone [would reveal hidden values](conflict-reveals-hidden-value.md) | [Small uncorrelated subqueries](policies-cause-needless-conflicts.md) and [a small EXISTS](correlated-policy-conflicts.md) are now evaluated. The others would need a query during validation | `large_policy_makes_all_writes_conflict.py` |
| Under a policy with a subquery, a computed condition such as `lower(email) = ...` does not narrow a write's conflicts | The condition must not see hidden rows, so it stays above the policy's join. The read set has only the scan's filter | Nothing. The read set would have to evaluate it after the policy's key set, or its errors would reveal hidden values | `policy_widens_computed_condition.py` |
| A write conflicts with a row version that another transaction both added and replaced. [The final promise check](../final-promise-check.md#violations) found it | Probably validation also tests the rows that a commit deleted from its own new files | Nothing | `intermediate_row_version_causes_conflict.py` |
