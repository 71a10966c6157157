# A checkpoint undid a reset of the clock

**Found by** an independent model-run test of the core under wrong clocks.

**Symptom.** After `RESET CLOCK` and a restart, rows that were deleted under a clock that was ahead stayed in their files for 500 days.

**Cause.** The name of a positions part did not depend on `first_delete_millis`, so the next checkpoint reused the part with the old times.

**Fix.** The digest covers those times.

**Cost.** The first checkpoint after the upgrade writes all positions parts again.

**Test.** `CheckpointPartsTest.storesDeleteTimesThatAClockResetHasLowered`.
