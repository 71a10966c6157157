# Three slow validations delayed all other late submissions

- **Found by:** it was a recorded cost of the limit on catching up in [restarts](../restarts.md).
- **Symptom:** after a partition or a purge, a commit whose validation reads the log from the store waited while three others evaluated slow predicates.
- **Cause:** the three permits for such validations also covered their predicates.
- **Fix:** they cover only the reads of the log.
- **Test:** `CommitServiceTest.slowPredicatesDelayNoOtherLateSubmission`.
