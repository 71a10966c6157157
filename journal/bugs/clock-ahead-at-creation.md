# A clock that was ahead at creation was never corrected

**Found by:** a model-run test of the correction of the clock.

**Symptom:** `FOR TIMESTAMP AS OF` the present gave 72000.

**Cause:** A correction needs a forward step, and entry 0 had none.

**Fix:** Entry 0 counts as a step from the start of 2026. An earlier clock has lost its setting, and still changes nothing.

**Cost:** A clock that is wrongly set to a time between then and the creation ages the history, as one that is set into an idle period does.

**Test:** `ClockCorrectionTest.correctsClockThatWasAheadAtCreation`.
