# A repeated write returned no rows, or rows that were discarded

- **Found by:** the project's own records, and an independent model-run test of clients.
- **Symptom:** a repeated `INSERT ... RETURNING` reported one row and returned none. A repetition that ran and was discarded returned values that
  no table had, and a temporary table that it filled from its target kept the doubled rows.
- **Cause:** a key stores only the command tag and the row count.
- **Fix:** such a retry fails with 55000, and the error gives the first run's commit.
- **Rejected, not built:** storing the rows, which would put unbounded user data into the log, beyond the reach of a purge.
- **Cost:** the client must query the table after that error.
- **Test:** `IdempotencyIdentityTest.retryThatCannotReproduceItsResultReportsTheCommit`.
