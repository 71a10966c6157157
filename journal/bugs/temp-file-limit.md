# Any user could lift `temp_file_limit`

**Found by:** the project's own list of known limits.

**Symptom.** `SET temp_file_limit = -1` let any user's statement spill up to the node's limit.

**Cause.** The setting had no privilege check.

**Fix.** SET, `set_config` and start-up options give 42501 above the role's default, and only a superuser changes that default. A default that a user stored before stays in force.

**Test:** `BlockingClientsTest.onlySuperuserRaisesTempFileLimit`.
