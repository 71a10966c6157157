# Any role could supply the data of a policy

**Found by:** an independent model-run test of row policies.

**Symptom.** After a DROP of the table that a policy's subquery reads, whoever created that name decided which rows the policy admits.

**Cause.** The subquery finds its relations by name.

**Fix.** A condition records the ids and owners of its relations. `RowPolicies.requireKnownSource` accepts another relation only from one of those owners, or from an owner of the protected table. Refusing the DROP instead would have ended dbt's rebuilds of such tables. A policy of log format 4 has no record, and is unprotected until ALTER POLICY repeats its condition.

**Test:** `ResponsibleRoleTest`.
