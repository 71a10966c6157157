# A repeated keyed EXPLAIN ANALYZE answered like its INSERT

- **Found by:** an independent model-run test of idempotency keys.
- **Symptom:** the retry had the tag `INSERT 0 1` and no rows, so a driver that expected a result failed.
- **Cause:** a skipped write returned the stored tag, whatever statement contained it.
- **Fix:** it returns one line, which says that the write was not executed, with the tag `EXPLAIN`.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `IdempotencyIdentityTest.repeatedExplainAnalyzeReturnsRows`.
