# A crash loses the last 10 s of history (open)

**Found by:** a model-run review of the known limits.

**Symptom.** A failed login is missing from the audit log if its coordinator is killed within 10 s.

**Cause.** `HistoryWriter` keeps rows that no commit carries in memory until its next flush.

**Not fixed, and not yet tried.** A local file that the next start commits would keep them unless the disk is lost too. It must store the request's statement id, so that no row is appended twice.

**Test:** `crash_loses_recent_logins.py`, which is expected to fail.
