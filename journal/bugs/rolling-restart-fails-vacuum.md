# A rolling restart failed the VACUUM that completes a purge

**Found by** an independent model-run test of the operator's tools.

**Symptom.** VACUUM failed with 58030 after 1.1 s while a node restarted.

**Cause.** A refused connection used up the eviction's three attempts in one second.

**Fix.** For 30 s, attempts do not count while the node is starting, or is an unreachable coordinator or drained worker.

**Failed or rejected attempts.** None.

**A lost worker** still failed the VACUUM, for 10 minutes, until the coordinator had forgotten it. It now counts at once like any absent node: its directory is a residual copy.

**Cost.** With a coordinator that stays down, that VACUUM fails after 30 s instead of 1 s. With a worker that was drained for good in the last 10 minutes, it takes 30 s.

**Test.** `PurgeDerivedDataTest.purgeWaitsForRestartOfNode` and `PurgeTest.purgeIsNotReportedWhileNodeKeepsItsCaches`. Five tests had expected the 58030.
Three now expect the residual copy, and two that only needed a failed eviction get it from the store.
