# Smaller faults of access statements

**Found by:** independent model-run tests of access control, of SQL and of the console.

**Symptom.** `GRANT pg_monitor ... WITH ADMIN OPTION` gave 42501. A renamed function broke `system.functions`, and EXPLAIN of a signal gave XX000. A recreated user could end its namesake's sessions, and vacuum its dropped tables. A former owner kept earlier grants. SET ROLE kept the session's temporary tables readable. A location grant covered `.aws/credentials`.

**Cause.** Roles were compared by name, temporary tables had no owner, and the other cases had no check.

**Fix.** Sessions are matched by role id, DROP ROLE passes dropped tables to `wharf`, OWNER TO revokes the former owner's grants, `TemporaryOwners` keeps the creators, and location grants exclude hidden names. The misuses get 42809 or 0A000. Refusing owner-only files as secrets was rejected, because temporary files and many exports have that mode.

**Test:** `ResponsibleRoleTest`.
