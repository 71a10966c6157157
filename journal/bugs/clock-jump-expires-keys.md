# One commit under a future clock expired all idempotency keys

- **Found by:** an independent model-run test of the core under faults.
- **Symptom:** after the committer's clock jumped 8 days ahead for one commit, a retry was applied twice, and RESOLVE denied an acknowledged write.
- **Cause:** keys aged by the difference of log timestamps, without a limit.
- **Fix:** the time between two log entries ages keys by at most a day.
- **Rejected, not built:** expiring keys only by their count. A job that reuses a key every month would be skipped.
- **Cost:** a warehouse that logs nothing for days keeps its keys longer. Each jump still takes up to a day from their retention.
- **Test:** `IdempotencyKeysTest.clockJumpAgesKeysByOneDay`.
