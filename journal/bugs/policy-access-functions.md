# Policies with pg_has_role admitted more rows, and were not validated

**Found by:** an independent model-run test of access control.

**Symptom.** `pg_has_role` ignored `WITH ADMIN OPTION`, and it and the `has_*_privilege` functions returned a truth value for NULL. A write committed after the membership that admitted its rows was revoked.

**Cause.** The functions' definitions, and their reads of system tables recorded no `CatalogRead`.

**Fix.** The functions are strict, and honor the option. A policy's read of roles or privileges records `CatalogRead.RoleAccess`: a digest for one role if the function names a constant one, and else for all. Cost: a write under a `has_*_privilege` policy gets 40001 when any privilege of that role changes. An unknown role still gives false and no error, which could quote a hidden value.

**Test:** `ResponsibleRoleTest`.
