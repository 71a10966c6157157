# A second run put values into other columns

- **Found by:** an independent model-run test of the core.
- **Symptom:** an upsert without a column list returned, another session dropped a column, and COMMIT stored that column's value in the next one.
- **Cause:** the second run bound the text again, and compared only table ids. Deferred upserts took the same path.
- **Fix:** the new transaction inherits the first one's reads of names and definitions, so a changed table, view or function keeps its 40001.
- **Rejected:** inheriting all catalog reads, which include erasures: a stream of upserts must survive the ERASE of another key.
- **Cost:** an upsert beside ALTER TABLE fails like any other write, as the manual says.
- **Tests:** `SecondRunTest.upsertDoesNotRunAgainOnOtherColumns` and `upsertDoesNotRunAgainOnReplacedView`.
