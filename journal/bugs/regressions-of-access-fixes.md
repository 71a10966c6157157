# The fixes of access control caused false conflicts, a refusal and a misfiled audit record

**Found by** an independent model-run test of those fixes against the fourth release.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Under a `pg_has_role` policy, a MERGE on the unique key conflicted with any write | The function's new CASE made a subquery with `unnest` conditional, so the planner guarded it with a scan of the whole table | The subqueries are unconditional operands | `ResponsibleRoleTest.writeByKeyUnderMembershipPolicyConflictsOnlyWithItsKeys` |
| After REASSIGN OWNED of a view that a policy reads, restricted roles got 42501 | The policy recorded the view's owner, and a view has no id | REASSIGN OWNED replaces the recorded owner | `policyReadsReassignedView` |
| DROP OWNED of 500 users got 54000 | It logged one revocation for each object and grantee | One for each object | `LargeEntryTest.dropOwnedLogsOneRevocationForEachObject` |
| `wharf.ignore_erasures` filed any user's GRANT only under `override` | That category replaced the statement's own | The write gets both records | `AuditCompletenessTest.overrideDoesNotReplaceCategoryOfWrite` |

`ALTER ... OWNER TO` does not extend a policy's recorded owners. If a superuser owns the sources, giving any table to a role would let that role supply the policy's data.

Two further finds were costs of the fixes, and were [fixed later](policies-cause-needless-conflicts.md):

- A subquery under OR, as with a second permissive policy, does not fit a read set, so only the unique key narrows those conflicts.
- A policy that reads all roles, or a role's privileges, gets 40001 after any CREATE USER, or any new grant to that role. The digest does not know which rows the policy used.
