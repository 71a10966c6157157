# Short and repeated steps of a wrong clock gave wrong past versions

**Found by** model-run reviews of the fixes for [a clock that was behind](clock-behind-breaks-history.md) and [one that moved twice](clock-moves-in-two-steps.md).

**Symptom.** If a clock that was ahead gained up to two more days and was then set right, `AS OF now()` missed commits.
If a clock was behind and returned in two steps, an expired time selected the oldest retained version.

**Cause.** A later step of up to two days counted as an idle period, so no correction was logged, and new commits kept the future timestamp. Only a single step counted as the clock's return.

**Fix.** An idle committer logs an entry every 24 to 26 hours, so every step of over 27 hours now counts, for a correction and for a return.
A correction that undoes such a step may be 27 hours longer. While an uncorrected step ends over 15 minutes after the clock, the times that it skipped give 72000.

**Rejected, not built.** Counting all steps. A clock that is set back by weeks in an idle warehouse would pass for a correction, and a week of idle days after a real correction for a return, which refuses all retained times.

**Cost.** More of the clocks that are set back into a stop pass for a correction. A coordinator whose clock is over 15 minutes behind refuses the times of an idle period whose end it has not reached.

**Left.** A wrong clock that makes several steps of at most 27 hours leaves the log of an idle warehouse. `clock_moves_in_daily_steps.py`, `clock_returns_in_daily_steps.py` showed that, and passes since [running time](../running-time.md).

**Test.** `ClockCorrectionTest.clockThatWentAheadAgainByShortStepIsCorrected`, `refusesSkippedTimeWhileLogIsAheadOfClock` and `refusesExpiredTimeIfClockOfOldestVersionReturnedInTwoSteps`.
