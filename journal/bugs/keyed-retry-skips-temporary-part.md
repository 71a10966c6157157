# A keyed retry skipped a statement's temporary part

- **Found by:** an independent model-run test of the clients.
- **Symptom:** a job moved rows from a temporary table with one `WITH ... DELETE ... INSERT`. Its retry left them there, so its next transaction
  inserted them again.
- **Cause:** a statement had one effect, and a retry skips permanent ones. TRUNCATE and DROP of both kinds of table had the same fault, and so did an
  overlapping run.
- **Fix:** the key stores the effect `MIXED`. Its retry fails with 55000, and an overlapping run with 40001.
- **Cost:** such a job must use two statements to be retried. A key from log format 4 has no such record, and is retried as before.
- **Tests:** `MultipleTargetsTest`.
