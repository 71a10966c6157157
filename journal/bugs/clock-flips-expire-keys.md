# Alternating clocks expired idempotency keys

**Found by:** a model-run test of the correction of the clock.

**Symptom:** With one coordinator's clock two days ahead and the lease alternating, a retry after 4 s was applied again.

**Cause:** Each step forward aged the keys by a day, and each correction kept that age.

**Fix:** A correction restarts the age of every key. Taking back one day was rejected, because several steps forward may precede it.

**Cost:** After a correction, keys are kept for 7 more days.

**Test:** `ClockCorrectionTest.clocksThatAlternateExpireNoIdempotencyKey`.
