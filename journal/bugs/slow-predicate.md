# A costly condition stalled commits and ignored its timeout

**Found by:** an independent model-run test of concurrent writes.

**Symptom.** An UPDATE with a costly regular expression stayed in validation for minutes beside steady inserts. Once, an unrelated INSERT waited too.

**Cause.** Each round checked the rows that had arrived during the last one, no round polled the statement's cancellation, and after three deferrals the committer waited for the predicate without a timeout.

**Fix.** The submitter forwards its cancellation to the lease holder, which stops the scan. The committer waits at most 1 s, and its seventh timeout, or four growing rounds, give 40001. Cost: beside a steady writer, a store that needs over a second for each check can now cause 40001. A cheap check that shares a scan with a costly one still waits for it, but can be canceled.

**Test:** `SlowPredicateTest`.
