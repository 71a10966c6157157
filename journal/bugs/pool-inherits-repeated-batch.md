# One client's retry refused other clients' writes behind a pool

- **Found by:** an independent model-run test of clients.
- **Symptom:** after a retry of `SET LOCAL wharf.idempotency_key ...; INSERT` through PgBouncer, other clients' INSERTs into that table failed with 55000.
- **Cause:** the session took each later write with the same command and table for the remainder of a resent batch.
- **Fix:** only a write that arrived before the retry's result counts as that remainder, and its refusal ends the connection. The limit of 250 now
  counts every statement of a keyed autocommit batch, so pgjdbc cannot split one after fewer writes.
- **Failed attempts:** none.
- **Cost:** a keyless write that a client sends after reading the retry's result is a transaction of its own, and is applied.
- **Tests:** `IdempotencyScopeTest.acceptsKeylessWriteAfterRetry`, and the batch cases of `IdempotencyTest` and `ExtendedProtocolTest`.
