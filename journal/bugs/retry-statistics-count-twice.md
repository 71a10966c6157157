# The statistics of a keyed retry counted its rows twice

- **Found by:** an independent model-run test of recent repairs.
- **Symptom:** the retry of a committed transaction of two INSERTs saw 4 rows of 2 in `reltuples` and `n_live_tup`, and its COMMIT succeeded.
- **Cause:** the counts came from the first run's result with the retry's writes on top. A refusal, as for `system.tables`, would also hit the drivers that query `pg_class` for names.
- **Fix:** if the statement's snapshot has the transaction's key, a permanent table's count is that of the snapshot. A retry that overlaps the first run does not see that run's rows, so it needs no change.
- **Failed attempts:** a lookup by id alone missed a table that each run replaces, as an independent model-run test showed. The name now comes first, if the user may read that table. That check first used the transaction's snapshot, in which the retry's DROP has removed the owner.
- **Cost:** the retry sees the counts after the whole first run. A query that precedes the `SET` of the key cannot know that it is in a retry.
- **Test:** `IdempotencyTest.statisticsOfRetryOmitTheWritesThatItsCommitDiscards` and `statisticsOfRetryCountTheCommittedReplacementOfTable`. The case `statistics` of `retry_regressions.py` sets the key after the query, and is expected to fail.
