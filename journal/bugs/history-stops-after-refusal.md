# One store outage stopped a coordinator's history

**Found by:** an independent model-run test of histories under faults.

**Symptom.** After an outage of about 10 s, no query, login or denial was stored until a restart.

**Cause.** The flush repeated its request under a statement id whose refusal was in the log.

**Fix.** `HistoryWriter` watches the log for that refusal, and then makes a new request. The SQLSTATE cannot decide it, since 58030 can also precede a commit.

**Test:** `AuditCompletenessTest`.
