# A former owner could retake, grant or drop a table

**Found by** an independent model-run test of access control.

**Symptom.** A transaction that began before REASSIGN OWNED committed its DROP TABLE after the new owner had inserted rows.

**Cause.** Privileges were checked only at binding, and `NameConflicts` ignored a table's change of owner. Revoked privileges, memberships and SUPERUSER had the same gap.

**Fix.** Each requirement that `Authorizer` checks for a write is a `CatalogRead`, which must still hold at COMMIT. A change of owner also conflicts with
an uncommitted drop of that table, such as DROP OWNED.

**Failed or rejected attempts.** None.

**Cost.** A REVOKE now aborts running writes that need the privilege. Time: not measured.

**Test.** `CatalogValidationTest.privilegesMustHoldAtCommit`.
