# Three ways to keep access that was taken away

**Found by:** an independent model-run test of access control.

**Symptom.** A user whom the directory removed from a group kept the admin option, and granted the role back. A former owner's REPEATABLE READ transaction read on through its own uncommitted GRANT. A CREATEROLE role removed a superuser's CONNECTION LIMIT.

**Cause.** `DirectoryRoles` changed only the user's groups. `SessionUser` overlaid changes whose authorization had ended. `RoleCommands` treated the limit as an attribute.

**Fix.** The removal also takes the option. `Transaction.overlayAuthorizedChanges` fails with 40001. Only a superuser raises or removes the limit.

**Test:** `LdapLoginTest` and `ResponsibleRoleTest`.
