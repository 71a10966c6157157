# A batch acknowledged an invalid array element

- **Found by:** an independent model-run test of the clients.
- **Symptom:** a `numeric[]` element with 10 fractional digits was acknowledged, and every COMMIT failed with 40001. An overwritten one got no error.
- **Cause:** only the file writer checks the scale of a nested plain numeric, and a batch's inspection had its own list of row checks.
- **Fix:** `RowChecks` is the one list for upserts and batches. An execution with such a value is neither deferred nor omitted.
- **Cost:** such batches need a round for each repetition of a key.
- **Tests:** `SecondRunTest.batchReportsInvalidArrayElement`.
