# DDL with nothing to do stored no idempotency key

- **Found by:** an independent model-run test of the core.
- **Symptom:** RESOLVE denied an acknowledged `CREATE TABLE IF NOT EXISTS`, and a repeated `ALTER TABLE IF EXISTS ... RENAME` renamed a table that had been created since.
- **Cause:** such a statement satisfied the rule that a key needs a write, but only a durable write made the commit carry the key.
- **Fix:** the key is committed unless all writes are temporary.
- **Cost:** one log entry for such a transaction.
- **Tests:** `IdempotencyTest.definitionWithNothingToDoCommitsItsKey` and `retryWithNothingToDoRepeatsTheRunThatCreatedTheTable`.
