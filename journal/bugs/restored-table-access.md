# A restored table was more open than the dropped one

**Found by:** an independent model-run test of access control.

**Symptom.** RESTORE of a dropped table applied the default privileges and no row security, so restricted readers saw all rows.

**Cause.** The table was created like any new one.

**Fix.** `RestoredAccess` copies the row security from just before the drop, and revokes each default privilege that the dropped table lacked. If a policy names a missing role or column, all policies are left out, so no row is visible, and a notice says so.

**Test:** `ResponsibleRoleTest`.
