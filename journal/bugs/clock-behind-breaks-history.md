# A clock that was briefly behind gave wrong past versions and expired history

**Found by** independent model-run tests of the core and of the operator's tools.

**Symptom.** After the clock had been 8 days behind for 3 s, `FOR TIMESTAMP AS OF` and RESTORE took a later version, and VACUUM expired new history.

**Cause.** A step back into an idle period, or to before the creation, was logged as [a correction](clock-ahead-at-creation.md). All earlier entries then counted as committed at the wrong time.

**Fix.** Time travel ignores a correction if the clock has stepped forward again by as much, and refuses (72000) a time for which both readings have a gap. That step
ages no history, and [no other](clock-ahead-expires-history.md) by more than a day. A correction can no longer exceed the steps that it undoes, so the daily entries of an idle committer admit none of weeks.

**Failed attempt.** The first version missed the shortcut for a time after the last entry, which the wrong clock may have dated. Matching one step to each correction [failed for two steps](clock-moves-in-two-steps.md), and was replaced.
Limiting a correction to one step left a clock that went ahead twice uncorrected, so that `AS OF now()` missed commits. Later steps [of over 27 hours](clock-short-steps.md) now count too.

**Rejected, not built.** Deleting corrections brings back [the stopped retention](clock-jump.md). Delaying them makes `AS OF now()` miss commits meanwhile.

**Left.** The log of a clock that was behind equals that of one that was ahead, if the cluster then stops for at least as long as the error. In that case, a time
within the stop that the wrong clock had also shown selects the version that it had dated so. A false correction also brings the deadlines of pending purges forward.

**Cost.** Three more reads of entries for each correction that time travel passes.

**Test.** `ClockCorrectionTest.clockThatWasBehindChangesNoPastVersion`, `clockThatWentAheadInTwoStepsIsCorrected` and `stepBackIsNoCorrectionOfShorterIdlePeriod`, and `ClockSetBackTest`.
