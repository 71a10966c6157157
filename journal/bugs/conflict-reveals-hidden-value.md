# A conflict revealed the value of a hidden row

**Found by:** an independent model-run test of row policies.

**Symptom.** Under a policy with an inequality subquery or `pg_has_role`, `DELETE ... WHERE s = 'guess'` got 40001 exactly if a concurrent hidden row had that value.

**Cause.** The read set had the user's condition, but cannot express such a policy.

**Fix.** Under such a policy the read set keeps only conditions on the unique key, whose values an INSERT reveals anyway. Cost: without a condition on that key, the write conflicts with every concurrent write to the table.

The first version took `column IN (subquery)` for expressible in every scan, but only a target is certain to get that key set. A second test then read a hidden value through `INSERT ... SELECT`.

**Test:** `ResponsibleRoleTest`.
