# Retention by running time, and a floor for timestamps

**Problem.** `ClockSteps` inferred from the log's timestamps which clock had been wrong. An idle period, a stop and a clock that is ahead all leave
the same timestamps, so each fix needed another: [short steps](bugs/clock-short-steps.md), [two steps](bugs/clock-moves-in-two-steps.md),
[a clock that is behind](bugs/clock-behind-breaks-history.md). Two reproductions still selected a wrong version.

**Decision.** Each entry records what its writer measured: the running time by the monotonic clock, and whether the wall clock had stepped or was behind the log.
Retention uses only the running time. A timestamp selects only versions after the last step. Only an administrator makes a timestamp decrease.
Both reproductions now pass.

| Option | Result |
|---|---|
| Store `max(previous, clock)` only | 59,097 wrong answers in 200,000 lookups of a model with frequent steps |
| Also detect backward steps | 8,556 wrong answers |
| Also detect steps against the monotonic clock (chosen) | None wrong, and 71% refused |
| Use the store's clock | Rejected: a directory store has the node's clock |
| One clock for deadlines, `max(clock, previous + elapsed)` | Rejected by reasoning: one minute under a clock that is a year ahead would make every pending purge due |

The first three rows are from a review's Python model. `ClockStepTest` repeats the check on the real log, with 2,000 commits.

**What the first design lacked.**

- An entry whose clock is behind has a timestamp that is not its commit time. So the floor is the first entry after it that is not behind. A floor at the
  entry itself gives a wrong version if the clock returns during a stop.
- A node must count another node's entry from its arrival, not from its timestamp. That loses the delivery time at each change of the committer, and never gains any.
- Steps below 15 minutes add up, and a new committer's clock can be ahead without ever stepping. A node therefore keeps bounds for its wall clock
  minus its monotonic clock, from its own entries and from when it saw the others'.
- With only hourly entries, an idle committer that restarts within each hour expires nothing. `AutomaticCollectionTest` found that. The interval now starts at a minute.
- The deadline of plainly deleted rows also waited for a log that was ahead. Their times now move back with each hour of running time.

**Costs.** A step, or a suspension of the machine for over 15 minutes, ends `TIMESTAMP AS OF` for all earlier times, where the old code often gave the right version.
A warehouse that runs an hour a day keeps its history for 168 days or more. A clock that was far ahead needs `ALTER SYSTEM RESET CLOCK`.

**Not solved.** A clock that changes during a stop, and is not behind the log, looks like a longer or shorter stop. `clock_stays_wrong_purges_early.py` keeps that limit.
