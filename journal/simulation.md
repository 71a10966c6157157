# Deterministic simulation of the coordinator

Simulation stopped at `wharf-table`, so no seeded test reached the scheduler, membership, commit routing or freshness proofs.
Thirteen deliberate mutations of coordinator and worker code failed no test. Each now fails one.

## Design

Blocking code runs unchanged in fibers of which one is runnable at a time, and waits only through `Clock`. Rewriting the commit
package as callbacks would have avoided the fibers, but would have replaced the code whose safety was in question. Task execution is a
model, since real operators on 1,000 workers would take minutes for each seed. Planted bugs and disabled features are
interceptors of messages, so production code has no branch for them.

## Bugs found

| Bug | Fix |
|---|---|
| A coordinator that had been cut off for five minutes removed every worker that answered later than the first one | Time in which it reaches no worker does not count as an absence |
| A restarted coordinator's first roster, with one new worker, outranked the established one | The version counts joins, not publications |
| A coordinator that had left the list returned a commit that a later read missed (6 of the first 200 seeds) | It waits until a listed coordinator has its snapshot |
| A durable commit that was reported as 08007 stayed invisible until the next write, which failed with 40001 (1 of 10,000 seeds) | The node probes the log until that slot is resolved |
| A task with a local input moved to a worker after it lost exchange input twice | It stays on the coordinator |

With the first two fixes, 10,000 scheduler seeds of 3 to 63 workers passed. During their faults, 2.7% of the queries ended with
58030 or 53000, mostly because two crashes or connection resets count as exits that the statement caused. Commit routing passed 9,999 of 10,000 seeds before the fourth fix, and the
remaining seed after it.

Random seeds are poor at changes of the coordinator list: a planted skip of the old list's confirmation failed 1 seed of 400.
`ReadBarrierTest` fixes related interleavings instead.

## Simulated latency

**All figures below are simulated, from one seed.** Each query scans three cached files for each worker, and the coordinator gathers
the output. Arrivals are a Poisson process, for 60 s.

| Cost | Value | Source |
|---|---|---|
| Task | 3.8 ms, log-normal, on processors that differ by up to 2x | Measured on 300 workers |
| Full collections | 450 ms, 18 in 120 s for each 300 workers | Measured |
| A message on a coordinator | 35 µs | Chosen within the measured 12,000 to 30,000 requests/s |
| A message on a worker | 100 µs, not charged to its core | Assumed |
| Round trip | 2 ms, and 0.6 ms of jitter | The floor is measured, and the jitter assumed |
| Store read | 150 ms, log-normal | The median of measured point lookups |

Bytes cost nothing, and neither does the scheduler's own computation. One sender's flat fan-out calibrates the model:

| Workers | Queries/s | Measured p50, p99 (ms) | Simulated p50, p99 (ms) |
|--:|--:|---|---|
| 30 | 40 | 11, 28 | 12, 25 |
| 100 | 40 | 16, 33 | 15, 30 |
| 300 | 40 | 40 to 75, 196 to 290 | 93, 588 |

It is close until the sender nears saturation, where it is about twice too slow. With four coordinators, 40 queries/s and pauses:

| Workers | Tree | Hedges | p50 (ms) | p99 (ms) |
|--:|---|---|--:|--:|
| 30 | unused | on | 11 | 28 |
| 300 | on | on | 19 | 45 |
| 300 | off | on | 27 | 73 |
| 300 | on | off | 19 | 436 |
| 1,000 | on | on | 25 | 76 |

Hedges matter most, and add at most 0.3% to the scanned segments: without them, p99 is the length of a pause.

## Simulated recovery

40 workers got three times their capacity for 10 s, and then 40 queries/s. Admission is a model with 8 slots and 1,000 queued
queries on each of four coordinators; it lacks the product's short slots. The table gives p99 in ms by the time of arrival.

| Order of admission | 0 to 5 s | 5 to 10 s | 10 to 15 s | 15 to 20 s | 20 to 25 s | 25 to 30 s | 30 to 35 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Oldest first | 20,452 | 17,188 | 12,981 | 8,944 | 4,744 | 423 | 29 |
| Newest first | 312 | 377 | 368 | 384 | 370 | 171 | 29 |

The scheduler does not amplify the overload: it scans 2.2% more than needed, and reads nothing from the store. The backlog alone
delays recovery to about 26 s, in either order. Recovery within 10 s needs a queue that is bounded by its waiting time.

Recovery on 300 workers with 256 slots did not finish in a heap of 3 GiB. The other recovery runs, the runs at 150 queries/s and
the remaining variants on 1,000 workers have no result yet. `LoadComparison` runs such variants.

## Long runs

`SimulationTest` passed 100,000 seeds, and the simulations of the scheduler and of commits 10,000 each, on builds before the second release (recorded at commit 10aec68a). Each such run took 2 to 15 minutes on 5 to 10 cores.
