# The two-level exchange

## Problem

D7 counts distinct customers in 230 million rows. It is 5% of the queries, so its 80th percentile is the dashboards' p99. On 300 workers its median was 1,348 ms.
Between 33 and 66 consumers each fetched from 300 producers, which took 600 to 1,600 ms, and every worker needed a connection to every other.

## Options

| Option | Outcome |
|---|---|
| One stage whose tasks exchange twice among themselves | Not built. It saves two dispatches, estimated at 40 ms, but no task can be hedged, so one paused worker stops all |
| Consumers that start with the producers and wait for their pages | Not built. A consumer would be tied to attempts that may not be accepted |
| **An intermediate stage on a square grid, and pushes as a prefetch** | Chosen. The scheduler's retries and hedges apply unchanged, and a lost push costs one fetch |
| A cache of the table by the hash of the distinct column | Rejected here, and [built later](bucket-slices.md). By calculation a worker would need about 10 ms for D7 instead of 35, in one stage. But every worker would hold a part of every file and would have to follow every delete, each range update would invalidate a partition, and after the MERGE all partitions would be shuffled again, at about 75 ms of every worker's core for each |

## Measurements

`mixed` on 100 one-core workers, one run each. Every build has other changes too, so the columns do not isolate the exchange. The last two runs had 10,352 and 10,308 answers, and
none was wrong. The first was not checked.

| ms | Two levels (1a224845) | And hot rollups, 16-bit lists (77aca560) | And ZGC (3c8ef6c3) |
|---|--:|--:|--:|
| D7's median | 588 | 293 | 269 |
| p99 before the MERGE | 791 | 327 | 455 |
| p99 during it; after it | 2,073; 2,386 | 760; 1,970 | 641; 314 |
| p99 of the whole run | 1,769 | 884 | 497 |

In the first column D7 took 135 ms on the idle cluster. The rest was interference: 45% of a worker's samples decompressed pages for the rollup cache, and a full collection came every 42 s.
On 300 workers D7's median fell from 1,348 to 304 ms (b2f881f9).

**A hedged reader was useless at first.** Each node is both a producer and a reader, so the hedge of a paused reader had to fetch one bucket from that same paused node. A producer
now also pushes its own bucket to the next node, where the hedge starts.

**Distinct sets.** Sorting and Rice-coding the values took about 10 of the 23 ms that a worker's JVM spent on one D7. They are now 16-bit lists with an Elias-Fano code, whose loops have no
unpredictable branch. It takes 1 to 3 more bits a value. It was not timed by itself.

**Wrong guess: that the number of messages limits it.** A worker's tunnel used twice the CPU time on 300 workers that it used on 100. Four coordinators then ran four grids at the same time,
with 61 interleaved queries each:

| Intermediate tasks; final tasks | p50, ms | p80 |
|---|--:|--:|
| **289; 289** | 309 | 346 |
| 153; 144 | 295 | 359 |
| 136; 48 | 311 | 368 |
| 289; 68 | 307 | 371 |

No shape won. The scanning stage has a median of 55 to 100 ms for about 15 ms of operator time, and the slowest task takes twice as long. That stage pushes about 100 MB in all, so
the bytes are the likelier limit. This was not confirmed by a measurement of the network alone.

**Earlier hedges.** A relay waited for twice the median before it named its stragglers, which also inflated the percentile that the hedge delay was based on. It now replies a fifth after
three quarters have answered. With that and other changes (c3ffc203), D7's median went from 304 to 276 ms, and p99 before the MERGE from 336 to 299.

## Plans and file lists on workers

They were to be kept on the workers, so that a request would be an id and parameters. In a worker's profile of 100 s on 300 workers, through the MERGE, decoding plans took 35 of 2,240 samples and resolving file
lists took 5. On a coordinator, encoding file lists took 35 of the 393 samples in executions, and the rollup cache answers D1 to D3 without listing a file. So this was not built.

## What remains

- D7 waits three times for the slowest of 300 workers, and D6 twice.
- The MERGE's shuffles are still direct. Its join stage takes 17 s on 300 workers and 11 s on 100, and the worst windows of a run fall into it.
- A2 takes 8 to 14 s when the workers first build its replicated join table.
