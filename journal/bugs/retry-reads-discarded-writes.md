# The retry of a keyed transaction read its rows twice

- **Found by:** an independent model-run test of the core.
- **Symptom:** a committed transaction of two INSERTs and a query was repeated under its key. The query and a cursor WITH HOLD gave 4 rows of 2, and COMMIT succeeded.
- **Cause:** such a retry runs, and its commit discards the writes. Only RETURNING and temporary tables counted as readers of them.
- **Fix:** any statement that reads a written table, `system.tables` or `system.files` counts. It fails with 55000 if the key is known to be committed, and otherwise the COMMIT does, if it finds that.
- **Cost:** such a retry ends with an error that names the first run's result, instead of a notice. A retry that overlaps the first run has already got its rows by then,
  and is still acknowledged if it rolls back to a savepoint before the query. The statistics in `pg_class` and `pg_stat_user_tables` have [a fix of their own](retry-statistics-count-twice.md).
- **Tests:** `IdempotencyTest.retryCannotReadTheWritesThatItsCommitDiscards` and `overlappingRetryThatReadItsWritesIsNotAcknowledged`.
