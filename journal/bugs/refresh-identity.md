# REFRESH stored rows that the view's owner may not see

**Found by:** an independent model-run test of access control.

**Symptom.** A superuser's REFRESH filled an analyst's view with rows that a `pg_has_role` policy hides, and with all users' statement texts.

**Cause.** Only the privilege checks switched to the owner. `current_user`, `session_user`, file functions and system tables used the session's role.

**Fix.** `BindScope.assumeOwner` replaces both roles for the rest of the statement, and all of those read them there. Cost: a view can no longer record who refreshed it.

**Test:** `ResponsibleRoleTest`.
