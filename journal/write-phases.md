# The phases of a write

**Problem.** `ModificationRunner.runPlan` had 25 branches, and `recordChanges` 85 lines. They mixed reservations, rollups, cache warming, keys and erasure, and
compared command names as strings. Upserts, view deltas and inline rows would all have changed those two methods.

| Option | Result |
|---|---|
| A list of phase objects behind one interface | Not built. The phases have different inputs, and the rollups are prepared during the constraint checks, so it needs a mutable context |
| Two immutable records, `PlannedWrite` and `ExecutedWrite`, and one class for each concern | Chosen. The runner only orders the calls |

The reservation's conditions became one three-valued `Reservations.Mode`. The rollup code of the write path is all in `WriteCaches`.
No behavior was meant to change, and its speed was not measured by itself.
