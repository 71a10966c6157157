# A retry that rolled a write back to a savepoint was told to use a new key

- **Found by:** an independent model-run check of histories.
- **Symptom:** the retry of `SAVEPOINT; INSERT (23505); ROLLBACK TO; UPDATE` got 55000. A client that followed the message applied the UPDATE twice.
- **Cause:** the stored digest omits rolled-back writes, but each write of a retry was compared before it could be rolled back.
- **Fix:** inside a savepoint, only the commit compares.
- **Failed attempts:** none.
- **Cost:** inside a savepoint, a write under a wrong key runs before it is refused.
- **Test:** `IdempotencyIdentityTest.acceptsRetryThatRollsBackToSavepoint`.
