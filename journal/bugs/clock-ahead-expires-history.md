# A collection under a future clock expired all history

**Found by** the project's own list of limits, after [an earlier fix](clock-jump.md) had left it.

**Symptom.** With the clock a year ahead, VACUUM or the hourly collection deleted every past version, and correcting the clock brought none back.

**Cause.** A version's age was the difference between the clock and its timestamp.

**Fix.** The time between two entries, or since the last one, ages history by at most a day, as it does [idempotency keys](clock-jump-expires-keys.md).
The earlier attempt rejected this because an idle period looks alike. But a running committer logs a watermark about once a day, so an idle warehouse still ages.

**Not affected.** Idempotency keys had that limit already. A running write that the step overtakes is refused with 72000 before its files are deleted.

**Cost.** Each step still takes up to a day of history. After a stop of several days, history is retained that much longer, unless `RETAIN` is at most a day.
Purge deadlines follow the clock, [an hour later](clock-ahead-purges-early.md).

**Test.** `ClockCorrectionTest.collectionUnderClockThatIsAheadAgesHistoryByOneDay`. The fixture of `IncrementalMaintenanceTest` now logs an entry on each day of its week.
