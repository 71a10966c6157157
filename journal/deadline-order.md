# The order of a worker's short tasks

## Problem

On 100 one-core workers, lookups had a p99 near 1 s, and a burst of 400 queries/s had a p99 of 3.7 s and 1,182 refusals. The jobs of the short lane took turns.
So under load every statement finished late, a lookup waited for one round of all shuffles, and each stage of a query queued again behind newer queries.

In a traced run on 300 workers, the slowest 0.3% of D7's scan tasks took 632 ms on average. They computed for 37 ms, and waited 395 ms for the lane's only slot.
The slowest 0.3% of D4's tasks took 152 ms, of which 85 ms were that wait. Neither kind waited for the store or for admission.

## Design

A statement's deadline is its start, plus four times its CPU time on this node. It is 3 s earlier while the statement is a lookup, which means that it has used under 3 ms here, or under 250 ms when multiplied by
its number of tasks, or under 40 ms while its sources here have yielded at most 256 rows. The start comes from the coordinator's clock, so that a worker whose first task belongs to a later stage has the same order. A worker believes an age of at most 2 s.

Beyond 20 ms of CPU time, the statement's arrival at the node replaces its start.

**Failed:** keeping a statement in the short lane of a one-core worker for 240 ms instead of 80, with its full age. That was meant for D7's slowest tasks, but only 61 of 148,844 traced ones had used 80 ms.
On 100 workers, a MERGE was seconds old when its main tasks arrived, and so had the earliest deadline for all 240 ms. Tasks of D6 and D7 queued behind it for 120 to 390 ms.

## Options

**These figures are simulated.** The model has 100 workers whose speeds differ by 20%, a barrier of 6 ms after each stage, and D4 to D7 with the CPU times of the 100-worker run, scaled to the load. It has no
hedges, network or long statements, and lacks the rules of 20 and 40 ms. A cell has the p50 and p99 in ms, of three bursts of 10 s.

| Order | D4 at 70% load | D6 | D7 | All queries' p99 | D4 at 100% load | D7 | All queries' p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Turns of 2 ms | 27; 89 | 71; 289 | 299; 843 | 515 | 284; 955 | 3,653; 7,978 | 5,456 |
| Arrival of each task | 56; 221 | 149; 453 | 288; 713 | 438 | 910; 2,269 | 3,588; 5,938 | 4,533 |
| Lookups, then the statement's start | 14; 189 | 131; 419 | 259; 536 | 396 | 16; 3,091 | 2,348; 3,736 | 3,441 |
| **And four times the CPU time** | 13; 163 | 103; 402 | 296; 652 | 397 | 15; 3,087 | 2,340; 3,751 | 3,369 |
| And 16 times the CPU time | 13; 39 | 51; 303 | 419; 928 | 630 | 15; 2,692 | 2,779; 4,530 | 3,543 |

At the normal rate, all orders had a p99 of 84 to 92 ms. Without the CPU term, the first part of an analyst's scan would stop all dashboards on all workers at once.

**The cost** is the p99 of D4 under a backlog: the lookup of a large customer is as wide as D6, and waits like it. A first limit of 100 ms for all tasks did that to more lookups.
No order helps a burst that exceeds the cores: at 130% load, p99 was 6.9 s against 10.4 s.

Two runs on four local workers decided nothing, because the machine's load average changed from 40 to 65 between them. The one with deadlines was slower, even for queries that use no worker.

## On 100 workers

Each figure is from one traced run, whose build had many other changes. Over the whole of a later run, D4 had a p99 of 262 ms and D5 of 179 ms, against 1,004 and 745 ms before all of them.

| Observation | Change |
|---|---|
| Before the MERGE, D4's tasks waited 4.5 ms for the slot at p99 | |
| After it, lookups asked about 90 workers, so they lost their precedence after 3 ms. Their slowest 0.3% computed for 8 to 11 ms, and queued for 99 to 272 ms behind D6 and D7 | The rule of 40 ms and 256 rows |
| D4 stayed that wide for 50 s, until a spanning index covered the new files. By calculation, seven tasks read them one after another, and two merged the runs | `Indexer` divides a small job among up to 32 tasks |
| D4 took about 30 ms longer than its stage, and 50 on 300 workers, presumably for the store read of its index probe. A coordinator's disk cache held 272 MB | `IndexPrefetcher` copies large indexes whole if all of the table's fit. Those of the production table do not |
| After a zone's loss, lookups of 1 to 5 ms waited for seconds. Probably over ten slow dashboards counted as a backlog of long statements, which demotes all new statements of their user | A statement is demoted only once it has done more than a lookup's task |

**The gains of these changes were not measured by themselves.** D6 and D7 are still demoted in the last case, which can prolong the backlog that caused it.

Each poll of the short lane compares all its entries under the scheduler's lock. So deadlines change only in steps of 16 ms, and a queue of over 512 entries is served by position.

## The burst, and what stands in the way

**The target of 1 s and no refusal is missed.** These are single runs of 10 s at 400 queries/s, on the same 100 workers:

| Build | p99 in the burst, ms | Refusals |
|---|--:|--:|
| Before all speed work (c79f1518) | 2,718 | 965 |
| With deadlines and bucket slices (810ae3ae), after the MERGE | 2,900 | 705 |

In the burst's first three seconds, the mean worker was 83% busy and lost 8% to its host. Operators had 39 points, request handlers 12, the network thread 4, and the collector and compilers 4 and 5.
The other workers' idle time does not help the slowest: each D6 and D7 needs every bucket, and a bucket has two workers. D6's median task took 8 ms, but the slowest 0.3% took 2.6 s, of which they computed for 6 ms.
Nearly all of those ran on three workers. Two of the three coordinators also lost up to two thirds of their cores to the host.

Lookups by id asked many workers too, presumably because the MERGE's files had wide ranges of ids. On the saturated workers they waited over 1 s for admission, where every new statement had counted as a lookup.
At least 105 of the refusals were of other queries than D6 and D7. **Failed and undone (7b6130c1):** admitting a task that aggregates or joins without a lookup's advance. An independent model-run test found that `count(*)` of one row then took over 3 s beside 100 clients of lookups, instead of 1 s.

A burst therefore needs cheaper tasks for D7, or buckets that move from slow workers to fast ones.

## Not built

- **Longer kernel time slices for background threads,** so that Linux's EEVDF scheduler preempts them sooner. A waking thread already preempted one at nice 10 within 0.09 ms at p99.
- **A network thread of lower priority for large transfers.** During shuffles, the network thread and the request handlers took 8 points more of the core than otherwise, and the kernel and tunnels about 15.
  Sending fewer bytes removes both.
- **Cheaper tasks outside the operators.** In a local burst, request handlers and the network thread took 13% of a worker's core, which is roughly 0.5 ms a task. Decoding plans, admission and timers were each under a fifth of it.
- **Decompressing only the start of a page for one row.** D5 spends most of its 13 to 17 ms in Zstandard, on the single pages of adopted files. On average that would save half.
