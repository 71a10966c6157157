# Unconditional upserts failed after one conflict

- **Found by:** an independent model-run test of the clients.
- **Symptom:** 40001 for a batch with integers of mixed widths, and for an upsert whose prepared statement was deallocated before the commit.
- **Cause:** the second run halved the batch at other indexes, and took the shorter prefix for differing row counts. It looked an EXECUTE up by name.
- **Fix:** the second run continues until all executions have run, and keeps the prepared statement.
- **Cost:** none.
- **Tests:** `SecondRunTest.batchOfMixedTypesRunsAgain` and `deallocatedUpsertRunsAgain`.
