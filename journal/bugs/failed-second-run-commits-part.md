# COMMIT succeeded for a part of a transaction

- **Found by:** a model-run design review, and independently by model-run tests of the clients and of recorded histories.
- **Symptom:** after a conflict, COMMIT succeeded without acknowledged writes. It took a psycopg `executemany` in which a parameter changed its type,
  or a portal that was bound and never fetched.
- **Cause:** a second run and the run of deferred upserts destroy state before they throw. Only an error that reached the client aborted the
  transaction, and `PendingBatch.tryAdd` and `Portal.startQuery` discard or postpone errors.
- **Fix:** both run inside `TransactionController.callRestoringWrites`, which keeps any failure until the transaction ends. Every later statement and
  the commit throw it.
- **Rejected:** rethrowing in the two catch blocks, which would leave the next one exposed.
- **Cost:** none.
- **Tests:** `SecondRunTest`, and the [history checker](../history-checker.md).
