# A rolling restart failed the VACUUM that completes a purge

**Found by** an independent model-run test of the operator's tools.

**Symptom.** VACUUM failed with 58030 after 1.1 s while a node restarted.

**Cause.** A refused connection used up the eviction's three attempts in one second.

**Fix.** For 30 s, attempts do not count while the node is starting, or is an unreachable coordinator or drained worker.

**Failed or rejected attempts.** None. A worker that exits without draining still fails the VACUUM at once, and a later one completes the purge.

**Cost.** With a coordinator that stays down, or a worker that was drained for good in the last 10 minutes, that VACUUM fails after 30 s instead of 1 s.

**Test.** `PurgeDerivedDataTest.purgeWaitsForRestartOfNode`.
