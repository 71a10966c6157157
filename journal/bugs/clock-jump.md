# One commit under a future clock stopped retention

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** After the clock was corrected, a new ERASE was due in 395 days, `AS OF now()` missed acknowledged rows, and VACUUM expired
nothing.

**Cause:** An entry's timestamp was the maximum of the clock and the previous timestamp, while deadlines were compared with the clock.

**Fix:** Snapshots remember the steps of over a day between entries. A timestamp may go back into an interval that such a step skipped, and the deadlines move with it. A clock that is set back to any other time changes nothing, so it ages no history. Refusing
a step forward was rejected, because it looks like an idle period. For the same reason, a collection that runs under the wrong clock still
expires history early: a directory store has no second clock to ask.

**Cost:** Checkpoints have the new field `clock_steps`.

**Test:** `ClockCorrectionTest`.
