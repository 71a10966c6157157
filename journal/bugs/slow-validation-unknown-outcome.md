# A slow validation ended with 08007 without a fault

**Found by:** an independent model-run test of commit validation, once. The cause was found by reading, and the interleaving is reproduced only by the test below.

**Symptom.** Two commits with very slow conditions reported an unknown outcome, although no node or store had failed.

**Cause.** A lease holder that validates for 2 s without writing an entry looks stalled, so the submitter validates the statement itself. If another entry arrives meanwhile, it forwards the statement
again, meets the same timeout, and has by then used up the 10 s for resolving an outcome.

**Fix.** Before it gives up, `CommitRouter` submits a refusal (40001), which needs no validation. The log decides between it and the copies that are still running, as it does after a lock timeout.

**Cost.** In a real outage, 08007 comes one attempt later. A single evaluation is still bounded only by `statement_timeout` and cancellation.

**Test:** `CommitServiceTest.slowValidationOnBothCoordinatorsHasAKnownOutcome`.
