# HTTP logins against an expensive verifier occupied every core

**Found by:** a suspicion from an independent model-run test of access control and stress.

**Symptom.** Any user may store a SCRAM verifier of 1,000,000 iterations. Each HTTP request under that name then computed them, whether or not its password was right.

**Cause.** The computation ran on a virtual thread, which is never preempted, so a few requests held the carrier threads that sessions and commits need.

**Fix.** `PasswordChecker` runs verifiers of more than 16,384 iterations on one platform thread, and answers 503 when 16 are waiting. A lower maximum was rejected, because stored verifiers must keep working.

**Cost.** Users with such verifiers share that queue. SQL logins are unaffected, since the client computes the iterations.

**Test:** `HttpServerTest.queuesOnlyAFewLoginsAgainstAnExpensiveVerifier`.
