# A reused PID blocked the admission of a coordinator

**Found by** an independent model-run check of histories under faults.

**Symptom.** After a crash and a restart with an empty disk, every statement failed with 57P03 while an unrelated process or thread had the old PID.

**Cause.** A process was identified by its PID alone.

**Fix.** An incarnation also logs its start time from `/proc`, with its time namespace. Another start time under that PID proves the exit. An incarnation without one proves nothing.

**Cost.** None.

**Test.** `LocalExitDetectorTest.reusedPidProvesExitOnlyInItsTimeNamespace`.
