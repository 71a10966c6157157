# An upsert let a conflicting UPDATE win

- **Found by:** a model-run review of the promises. The manual listed it as a limit.
- **Symptom:** two transactions updated one row from the same snapshot, and both committed, if the later one also had an upsert.
- **Cause:** the second run repeated every write of the transaction.
- **Fix:** an UPDATE, DELETE or MERGE ends the redo log, so the transaction gets every later conflict.
- **Rejected:** repeating them if only the upserts conflict. A write's reads may be covered by the position deletes of an upsert in the same
  transaction, so the two cannot be validated apart.
- **Cost:** a CDC batch with upserts and deletes gets 40001 if another writer changes one of its keys. [Upserts and
  batches](../upserts-and-batches.md#what-the-narrower-second-run-costs) has the measurement.
- **Tests:** `SecondRunTest.writeKeepsItsConflictBesideUpsert`, and the [history checker](../history-checker.md).
