# Objects that arrived after a purge kept erased rows

**Found by** independent model-run tests of connectors and of the operator's tools.

**Symptom.** A delayed PUT recreated a purged data file, or stored an unredacted checkpoint. So did the hourly collection between a failed purge and
its retry.

**Cause.** A purge listed objects once, and its retry trusted the recorded progress.

**Fix.** `LateObjectSweeper` checks the table's objects and all checkpoints again as the purge's last step. `PurgeAuditor` repeats that for 9 days at
growing intervals.

**Failed or rejected attempts.** A conditional PUT was rejected: it succeeds once the purge has deleted the object. No check can exclude a request
that is still in the network.

**Cost.** A purge reads the checkpoints twice, and is followed by about 150 rounds of listings. A late object exists until the next round, at most
about a tenth of its delay.

**Test.** `PurgeTest.removesObjectsThatArriveAfterPurge` and `retriedPurgeRedactsCheckpointThatFollowedFirstAttempt`.
