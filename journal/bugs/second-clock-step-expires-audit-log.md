# A second step of the clock expired the audit log

**Found by** an independent model-run test of the core under wrong clocks.

**Symptom.** After steps of 500 days and of 2 days, the audit log and the query history were gone within 10 s.

**Cause.** Expiry trusted the start of the last long gap, which was already a wrong time.

**Fix.** The log also keeps the unconfirmed part of earlier gaps. The time between two gaps confirms as much of the first, so weekly stops do not add up.

**Rejected.** Merging the two gaps would stop expiry for good in a warehouse that is stopped each weekend, and would delay purges, which use the last gap too.

**Cost.** A warehouse that is stopped for longer than it runs, and never runs for 7 days, keeps its history longer.

**Test.** `LogTimeTest`.
