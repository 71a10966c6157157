# Writes under row policies had needless conflicts

- **Found by:** an independent model-run test of the fixes of access control. Both were [costs of those fixes](regressions-of-access-fixes.md).

| Symptom | Cause | Fix |
|---|---|---|
| Under a second permissive policy, writers of different rows conflicted | A read set could not hold a subquery below OR, and the statement's own condition [would reveal hidden values](conflict-reveals-hidden-value.md) | `PolicyReads` evaluates the policies' subqueries once more, and puts their results into the read set |
| CREATE TABLE aborted writes under `has_table_privilege('t', ...)` | The digest covered all of the role's objects | With a constant name, it covers only the relations that the name can mean |
| CREATE USER aborted writes under `SELECT ... FROM pg_roles WHERE pg_has_role(oid, ...)` | A read of `pg_roles` covered all roles | Under that filter, it covers only the user's own roles |

The new tests also found that no digest had `rolcanlogin` and three other columns of `pg_roles`, so a write could commit after their change had hidden its rows. The digests now have them.

- **Rejected:** ignoring all roles and tables that were created after the snapshot. It is simpler, but wrong for a policy with NOT. Evaluating the policy again at the commit would be exact for every form, but the leader cannot run a query.
- **Cost:** one small query for each subquery of the policies, unless the write's condition is on the unique key alone. The second evaluation's reads are recorded too, since the statement's own may have been skipped.
- **Remains:** a correlated subquery [other than EXISTS](correlated-policy-conflicts.md), or one of over 512 rows, still leaves only the unique key. Any other read of `pg_roles` still conflicts with every change of a role.
- **Tests:** `ResponsibleRoleTest`, `second_policy_makes_all_writes_conflict.py` and `unrelated_ddl_aborts_policy_writes.py`.
