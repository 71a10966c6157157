# The audit log lacked promised events

**Found by:** an independent model-run test of access control.

**Symptom.** No record of an owner's `wharf.ignore_erasures`, a prepared `pg_terminate_backend`, a refused SET ROLE or an HTTP 403. A login that a limit refused was recorded as successful.

**Cause.** Each took a path beside the one that records.

**Fix.** Session commands and all HTTP routes record their denials, EXECUTE is unwrapped, and a SQL login is recorded once its session is open or refused.

**Test:** `AuditCompletenessTest` and `SecuredClusterTest`.
