# Distributed execution on hundreds of workers

## Problem

On 300 one-core workers, the dashboards' p99 over a whole run was 51 s: 2.8 s in steady state, and a collapse of 100 s when the MERGE committed.
Waiting writers validated with their own cluster-wide scans, loaded workers missed probes, and each miss recomputed the placement
under a lock and moved files to cold workers. A flat fan-out to 300 workers had a p99 of 155 to 290 ms at 40 queries/s without any SQL.

## Ownership

| Option | Outcome |
|---|---|
| An assignment table in the log | Not built. It would put a hint into the durable format, and a cluster whose workers join one at a time would get a nearly random table |
| A file's position from its first row id | Not built. It is known only at the commit, so a large change could not be warmed before it |
| Equal arcs of a ring with golden-ratio positions | Not built. It balances best, but one join moves half of the data |
| **A roster that probes carry, and an assignment that is a function of it** | Chosen. Workers keep the roster, so it survives a restart of all coordinators |

The assignment is rendezvous hashing with a load bound in each block of 16, 64, 256, 1,024 and 16,384 consecutive shards, and a statement's
files get consecutive shards. On 300 workers no worker gets more than 2 of 230 consecutive shards, or 5 of 1,000. The price is movement.
These are the primaries that go to a worker which held no copy:

| Workers | Moved shards | Minimum |
|---|--:|--:|
| 3 to 4 | 4,919 | 4,096 |
| 30 to 33 | 3,677 | 1,489 |
| 300 to 301 | 228 | 54 |
| 300 to 330 | 3,902 | 1,489 |

**Wrong guess:** two to three times the minimum was expected. One more worker among 300 moves 4.2 times the minimum.

Workers drive the second copies, and not coordinators. A worker knows which columns it has cached, four coordinators would each send the same
requests, and a table of warm files on the coordinator would cost a lookup for each file of each query.

## Splits

Dividing a long stage into 8 tasks for each worker was rejected by calculation: the MERGE's shuffle would have 720,000 fetches of about 110 rows
instead of 90,000, and each task would rebuild its broadcast join tables. Instead a scan starts as one task for each worker, and a slow one releases
its unread morsels to idle workers. The attempt's last reply repeats what it released, so a lost message loses no split. A task that streams rows
replies before it ends, so it stops releasing before it replies.

A hedge sends each file to its own second holder, so it is several tasks. They replace the original only together.

## The tree

Groups are ranges of the roster, about the square root of its size, so that each worker keeps talking to the same peers. A relay replies once half
of its members have answered and as much time again has passed, and the coordinator asks for the stragglers separately. So a paused member delays only
itself, and can be hedged. Merged outputs are accepted together or not at all. Changes do not use the tree: a relay's death would repeat the
long tasks of its whole group.

## After a large commit

The storm was quadratic. Each refused writer retried under a reservation, and each commit was checked against every older reservation with
one cluster-wide scan, and again for each step of a bisection. Now a delete whose own predicate is disjoint from a reservation needs no scan, and
concurrent predicates on the same rows are evaluated in one.

## Cancellation

Twenty canceled joins had left workers busy and unresponsive. An interactive task started on its request's virtual thread, where nothing could preempt a long
morsel, so the cancellation found no carrier. Scans, joins, series and windows now start on the CPU pool, and a cancellation is handled on the network thread.

## Runs on 300 workers

[docs/scaling.md](../docs/scaling.md) has the machines and the second run's details. Each column is one run, and the two new ones differ in several ways at once.

| | 11d07ce | First run (66082d54) | Second run |
|---|--:|--:|--:|
| Warm-up, s | | 60 | 120 |
| p50; p99 before the MERGE, ms | 138; 2,800 | 260; 2,593 | 86; 2,028 |
| After its commit | A collapse of 100 s | 628; 4,489 | 226; 3,581 |
| p99 from the start until a minute after the commit | 51 s over the whole run | 4.1 s | 2.8 s |
| MERGE, s | | 83 | 61 |
| A2's median, s | 38 | 3.2 | 3.8 |
| Answers checked; wrong | | 17,418; 0 | 19,311; 0 |

The first run compared collectors, each on a third of the workers, by how often a worker had the slowest task of a slow stage:

| Collector | Slowest tasks |
|---|--:|
| Serial (chosen) | 502 |
| Serial, with a higher `MarkSweepDeadRatio` | 567 |
| G1 | 620 |

**Wrong guess:** a young generation of a quarter of the heap, instead of a seventh, was expected to end the full collections. They still came every 60 to 90 s,
and young collections took 40 to 80 ms. The second run returned to a seventh, where they took 30 to 40 ms on the one worker examined.

D7 had 42 to 130 consumers that each fetched from 300 producers, and took 370 to 1,480 ms for that. The formula now gives about half as many. A
consumer stage of 64 tasks in the second run still took 700 ms, so the gain is not established.

A task failed its statement once two workers had exited under it. When 15 workers were killed together, one retry went to a second killed worker, and a
read failed. Clusters of 20 or more workers now tolerate one more exit. That is simulated, and has not run on real machines.

What the second run left: D7's exchange was all-to-all and pulled, each coordinator's rollup cache fetched every commit's changed rows, full collections stopped
some worker at every moment, and a burst was queued instead of shed. [two-level-exchange.md](two-level-exchange.md), [rollup-cache.md](rollup-cache.md),
[one-core.md](one-core.md) and [load-shedding.md](load-shedding.md) continue from there.
