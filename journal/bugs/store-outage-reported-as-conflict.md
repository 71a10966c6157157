# A store outage gave 40001 without a conflict

**Found by:** an independent model-run check of a recorded history under faults.

**Symptom.** Transactions that only inserted, and committed during a store outage of about 11 s, failed with 40001. Nothing was applied.

**Cause.** After 10 s of unknown outcomes, `CommitRouter` submits [a refusal](slow-validation-unknown-outcome.md) in place of the commit. It was always 40001, and a store that recovered just then logged it.

**Fix.** The refusal is 58030, with the failure in its message. It stays 40001 only if the statement has reads and every unknown outcome came from a lease holder that
answered its heartbeats but not the commit, which is how a slow validation shows. Either is reported only once it is logged, so nothing was applied; otherwise the error remains 08007.

**Rejected.** Always 58030 would blame the store for a slow condition, and a retry reserves its rows only after 40001.

**Cost.** None. Two such silences of the lease holder, 10 s apart and without any failed call, still count as a slow validation even if a slow store caused them.

**Test:** `CommitServiceTest.storeOutageIsNotReportedAsConflict`; `slowValidationOnBothCoordinatorsHasAKnownOutcome` keeps its 40001.
