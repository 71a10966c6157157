# A clock that moved in two steps gave wrong past versions

**Found by** an independent model-run test of the fix for [a clock that was behind](bug-clock-behind-breaks-history.md).

**Symptom.** If the clock was set back twice, or came right in two steps, `FOR TIMESTAMP AS OF` and RESTORE took a later version for every time before the incident.

**Cause.** Time travel ignored a correction only if a single step undid exactly that one.

**Fix.** Time travel no longer matches steps. Corrections split the log into ranges of ascending timestamps, and each range that passes the time has a candidate. One is exact if its next entry is at most a day later.
The result is the only exact candidate, or the only one if none is exact. A candidate does not count as the result while the clock has not reached its range's end again. All else gives 72000.
The committer also logs the clock's return, which bounds the period whose commits have no known time.

**Rejected, not built.** Taking the candidate with the shortest gap guesses wrong when a corrected clock passes the times that it had shown. Adding up the forward steps needs those that a later correction has removed from the list.

**Cost.** 72000 for a time that the clock has shown twice, and for one between the last commit before a clock was behind and its return. After a correction, a search for each range that passes the time.

**Left, since no rule can settle it.** A time that only the wrong clock has shown selects the version that it dated so. The log of "ahead, corrected, stopped" equals that of "right, behind, right again", where that version is the
right one. To refuse both would end time travel to all history before any brief error. `clock_ahead_then_stop.py` is expected to fail.

**Test.** `ClockCorrectionTest.clockThatIsSetBackTwiceChangesNoPastVersion`, `refusesTimeThatClockHasShownTwice` and `refusesTimeThatMayPrecedeCommitsOfClockThatWasBehind`, and `ClockSetBackTest.committerLogsReturnOfClock`.
