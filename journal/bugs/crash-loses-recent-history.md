# A crash lost the last 10 s of history

**Found by:** a model-run review of the known limits.

**Symptom.** A failed login was missing from the audit log if its coordinator was killed within 10 s. So were denials and the rows of the query history.

**Cause.** `HistoryWriter` kept rows that no commit carries in memory until its next flush.

**Fix, for the audit log.** `HistorySpool` appends each row to a local file, which the next start commits. Before a request is sent, the file is renamed after its statement id.
The next process repeats that id, so the committer does not append the rows again.

**Cost.** One unsynced append for each login, denial or export. Not measured.

**Left.** A power loss or a lost disk still loses the rows. A crash just after their commit duplicates them if the next start can no longer find that commit, as when its log entry has expired.

**Fix, for the query history.** A statement's row is complete only at the flush, so `StatementQueue` appends a provisional one to a second spool, without the CPU time. Only the next start reads it.
Both spools' batches carry the request's id. If a crash left them with different ids, that request was never sent.
A statement never waits for another's append, and a slow append suspends the next ones. Otherwise one stall of the disk would stop all queries. The rows that are skipped so can still be lost.

**Its cost.** For a `SELECT` of constants from one client, the coordinator's CPU time rose from 860-960 to 940-1,080 µs, and the median latency from 860-930 to 970-1,100 µs
(four alternating runs of 12,000 statements, on a loaded machine). A disk that returns in an older state can add rows that were already stored.

**Test:** `AuditRecoveryTest`, `crash_loses_recent_logins.py` and `crash_loses_recent_queries.py`.
