# An idempotency key outlived the transaction that set it

- **Found by:** `HistoryTest`, which failed now and then, and independent model-run tests of clients and of histories.
- **Symptom:** after a plain `SET wharf.idempotency_key`, a retry was applied twice behind PgBouncer or in a resent script, an unrelated write
  took the key after a failed savepoint, and other sessions' keyless writes were refused with 55000.
- **Cause:** the key belonged to "the session's next write". A server cannot tell whose write that is, and a detector guessed from logged SETs and digests.
- **Fix:** a key ends with its transaction, and `IdempotencyKeyScope` refuses one that has no write there. The refusal is FATAL: after a mere error,
  `psql -f` goes on to write without a key, and a refusal of the next write would reach other clients of a pool. The detector is deleted, and replay skips its log changes.
- **Failed attempts:** each version of the detector, in [idempotency.md](../idempotency.md).
- **Cost:** programs that send the SET on its own must change. A key no longer protects the later, keyless transactions of a script. Speed was not measured.
- **Tests:** `IdempotencyScopeTest`, `PgBouncerTest`, and `ReleasedStoreTest` for old logs. The history checker's long UPDATEs have one text again.
