# A rollback to a savepoint undid an earlier batch

- **Found by:** an independent model-run test of the clients.
- **Symptom:** with pgjdbc's `autosave=always`, the timeout of a later query undid 8,000 acknowledged upserts, and COMMIT succeeded.
- **Cause:** the deferred upserts ran inside the next SAVEPOINT, which failed. The driver then returned to the previous savepoint of that name, before
  the batch.
- **Fix:** a transaction with a savepoint defers nothing. So a failure of deferred upserts can only end in a full rollback.
- **Cost:** such transactions write a file for each partition at each Sync, as autocommit batches do.
- **Tests:** `SecondRunTest.rollbackToFailedSavepointDoesNotUndoEarlierBatch`.
