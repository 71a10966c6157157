# A clock that moved in two steps gave wrong past versions

**Found by** an independent model-run test of the fix for [a clock that was behind](clock-behind-breaks-history.md).

**Symptom.** If the clock was set back twice, or came right in two steps, `FOR TIMESTAMP AS OF` and RESTORE took a later version for every time before the incident.

**Cause.** Time travel ignored a correction only if a single step undid exactly that one.

**Fix.** Corrections split the log into ranges of ascending timestamps, and each range that passes the time has a candidate. One is exact if its next entry is at most a day later.
The result is the only exact candidate, or the only one if none is exact. A candidate does not count as the result while the clock has not reached its range's end again. All else gives 72000.
The committer also logs the clock's return, which bounds the period whose commits have no known time.

**Three more cases,** found by an independent model-run test of that fix, now give 72000:
- A time within a short stop took the version that a clock far ahead had dated so. The fix had caused this. An exact candidate now overrides only a step that offsets a correction across the time: one at most a day shorter than it.
- If the oldest retained version came from a clock that was behind, expired times took it. Every time before the step that offsets an expired correction is now refused.
- After a stop and two errors, the first correction discarded the right candidate. A correction now discards one only if it goes back across the time.

**Rejected, not built.** Taking the candidate with the shortest gap guesses wrong when a corrected clock passes the times that it had shown. Adding up the forward steps needs those that a later correction has removed from the list.

**Cost.** 72000 for a time that the clock has shown twice, and for one between the last commit before a clock was behind and its return. After a correction, a search for each range that passes the time.
If a clock returns in several steps, each over a day shorter than its error, the times that they skip are refused too. A stop that offsets an expired correction passes for a return, so the retained times before it are refused.

**Left, since no rule can settle it.** A time that only the wrong clock has shown selects the version that it dated so. The log of "ahead, corrected, stopped" equals that of "right, behind, right again", where that version is the
right one. To refuse both would end time travel to all history before any brief error. `clock_ahead_then_stop.py` showed that, and passes since [running time](../running-time.md).
The stop may be up to a day shorter than the error, since a clock need not return exactly.

**Left, from reading the code.** Expired times can still take the oldest retained version if its clock was behind and no listed step offsets that: the clock returned in several steps [of at most 27 hours](clock-short-steps.md).

**Test.** `ClockCorrectionTest.clockThatIsSetBackTwiceChangesNoPastVersion`, `refusesTimeThatClockHasShownTwice` and `refusesTimeThatMayPrecedeCommitsOfClockThatWasBehind`, and `ClockSetBackTest.committerLogsReturnOfClock`.
For the later cases, `refusesTimeWithinStopThatIsShorterThanEarlierError`, `refusesExpiredTimeIfClockOfOldestVersionWasBehind` and `refusesTimeWithinStopThatPrecedesTwoErrors`.
