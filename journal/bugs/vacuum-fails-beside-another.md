# A VACUUM failed beside another

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** It failed with 72000, "log entry has expired".

**Cause.** The other collection had expired the history in which it was looking for references.

**Fix.** Every step of a collection can be repeated, so the statement starts again, up to 10 times.

**Cost.** None.

**Test.** `PurgeProofTest.vacuumSurvivesExpiryOfLogByAnotherVacuum`.
