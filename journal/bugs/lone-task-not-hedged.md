# A worker that could not connect outward stalled small queries

**Found by:** an independent model-run test of histories under faults.

**Symptom.** A 0.1 s query took 15 s on a worker that answered probes but reached neither the store nor a relay.

**Cause.** A cold stage was hedged only once half of its tasks had finished, so never if it had one.

**Fix.** The only task of a reading scan of up to 4 million rows is hedged after 3 s. The slowest query took 3.1 s. Cost: such a task that is merely slow runs twice, within the budget for hedges.

**Test:** `SchedulerRecoveryTest.hedgesLoneTaskThatStallsOnResponsiveWorker`.
