# A crash lost the last 10 s of history (partly open)

**Found by:** a model-run review of the known limits.

**Symptom.** A failed login was missing from the audit log if its coordinator was killed within 10 s. So were denials and the rows of the query history.

**Cause.** `HistoryWriter` kept rows that no commit carries in memory until its next flush.

**Fix, for the audit log.** `AuditSpool` appends each row to a local file, which the next start commits. Before a request is sent, the file is renamed after its statement id.
The next process repeats that id, so the committer does not append the rows again.

**Cost.** One unsynced append for each login, denial or export. Not measured.

**Left.** A power loss or a lost disk still loses the rows. A crash just after their commit duplicates them if the next start can no longer find that commit, as when its log entry has expired.

**Not built for the query history.** A statement's row is complete only at the flush, which fetches the workers' CPU times and waits for the outcome of its transaction.
A provisional row would put the removal of literals and a file write on the path of every dashboard query, and need a rule to replace it later.

**Test:** `AuditRecoveryTest` and `crash_loses_recent_logins.py`. `crash_loses_recent_queries.py` is expected to fail.
