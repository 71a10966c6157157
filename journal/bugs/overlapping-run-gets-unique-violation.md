# A committed keyed transaction was reported as not applied

- **Found by:** an independent model-run check of recorded histories, after a connection was lost during COMMIT and the client resent the transaction.
- **Symptom:** the resent run failed with 23505, 42P07 or 42P06, which say that nothing was applied. Its first run was committed.
- **Cause:** a transaction was validated against a newer snapshot before its key was looked up there, so it met its first run's rows and names. The leader already did both in the other order.
- **Fix:** a failed validation of a keyed run is replaced by the overlap's 40001 if that snapshot has the key (`TransactionController.callValidation`). That covers each statement, the COMMIT of DDL, and the second validation after a slow one.
- **Failed attempts:** none.
- **Cost:** one lookup of the key after a conflict.
- **Test:** `IdempotencyReplayTest.overlappingRunGetsNoErrorFromTheFirstRunsChanges`.
