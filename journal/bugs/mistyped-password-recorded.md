# A mistyped password was recorded

**Found by:** an independent model-run test of access control.

**Symptom.** `ALTER ROLE r SET password = 'x'` failed, and `system.queries` showed its text.

**Cause.** Only the PASSWORD option was redacted.

**Fix.** A role setting named `password` is redacted too.

**Test:** `AccessTest.systemTablesHideOtherUsersStatementsAndFiguresAndAllSecrets`.
