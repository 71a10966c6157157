# A MERGE on many workers

## Problem

The nightly MERGE took 48 s on 100 one-core workers and 115 s on 300, although each worker has the same work at both sizes: 20 million target rows and 267,000 source rows.

## Where the time went

One run on 300 workers (c79f1518), beside the dashboards and A2. CPU time is the mean of the operators on one worker.

| Phase | s | Half; 90% of the tasks, s | CPU, s | It waited for |
|---|--:|--:|--:|---|
| Prediction: scan of the source's key | 2.0 | 1.0; 1.3 | 0.1 | The store |
| Prediction: merge of the key runs | 7.9 | | | The store: 80 merges read 300 runs each |
| Scan of the target, beside that of the source | 48.9 | 33; 43 | 3.3 and 0.3 | The store, for about 17,000 reads of key chunks. Idle workers then took over splits, and read 13 GB more |
| Join | 11.9 | 7.2; 9.1 | 0.7 | 600 fetches in each task. 31 workers counted as slow, so 31 tasks had two buckets |
| Writers, beside the markers | 12.6 | 4.2; 6.0 | 0.9 and 0.1 | One worker had two large tasks |
| Warming, beside the views' deltas | 26.3 | 8; 15 | 0.3 and the warming | The store: about 80 reads of deletion vectors for each worker |
| Commit | 5.5 | | | 4.2 s were one check, which read key chunks one after another |

The request counts are calculated from the plan. The operators need about 6 s of each core, which is 12 s beside dashboards that take half.

**Wrong guess:** that the second scan of the source, or the cold string columns, mattered. The first costs 2 s, and the columns were in the disk caches.
The time went to small objects that every worker reads a little of. Their requests grow with the square of the workers. The simulated store
also gives each of its 48 servers a 48th of the request rate, and two thirds of the chunk reads went to 16 objects.

On one machine, with 4 workers of 15 million rows, a repeated MERGE costs each worker 2.5 s of operator time, of which 45% is zstd for the pages of copied columns.
The first one after a start costs the process 6 s more, presumably in the JIT compiler.

## Options

| Option | Outcome |
|---|---|
| **Serve new key sets and deletion vectors from the workers' memory** (`PEER_OBJECT_CACHE`) | Chosen. One mechanism removes all three kinds of reads, and a miss only reads the store |
| Shuffle the markers to each file's owner | Not built. An owner would read one object, but its second replicas would still read 40 |
| Smaller objects for merged keys | Not built. It spreads the reads over the store's servers, but keeps their number |
| **Join by ranges of the key** (`KEY_RANGE_EXCHANGE`) | Chosen. The predicted key set gives the quantiles. Only the source's shuffle stays all-to-all, and most writers run on the node of their join task |
| Send source rows to the owners of the files | Not built. It saves the target's shuffle, but unmatched rows need another exchange once files overlap, and each old file would get its own new one |
| Write in the join's tasks | Not built. The partitions of inserted rows are unknown in advance, and a wrong guess writes one file for each task and partition |
| **Load a scan's key chunks concurrently** | Chosen. It serves the target's scan and the commit's check |
| **Give the slowest sixth of the workers no join or writer task** | Chosen from 33 workers on. Those tasks cannot be divided |

## On 100 workers

Each column is one run of `mixed`, on the same machines. The builds also differ in the dashboards' and A2's code, so **no change has a figure of its own,** and the two switches were not compared.
All answers of the four runs were checked, and none was wrong.

| Seconds; for a stage, half of its tasks and the last | Before (c79f1518) | The options above (37f133fc) | The same MERGE code (4b686e66) | And the changes below (810ae3ae) |
|---|--:|--:|--:|--:|
| Prediction and reservation | 4.5 | 2.2 | 2.2 | 2.3 |
| Scan of the target | 11.6; 21.8 | 5.1; 11.4 | 4.7; 7.2 | 5.2; 7.8 |
| Join | 2.7; 12.0 | 2.9; 5.2 | 2.7; 4.0 | 2.4; 3.3 |
| Writers | 3.4; 8.8 | 2.2; 3.8 | 2.0; 3.4 | 2.4; 4.7 |
| Warming and deltas | 8.2 | 5.8 | 8.6 | 6.2 |
| Commit | 2.3 | 0.6 | 1.4 | 0.9 |
| The MERGE | 57.7 | 29.0 | 26.7 | 25.1 |

The second and third columns show the noise, which is as large as the gain of the last.

| Observation | Change |
|---|---|
| One worker's scan took 10 s for 1.2 s of CPU time, and idle workers took over its splits only at twice the median | A change's scan is divided once a third of the workers are idle. The last run had no such worker, and its 37 helpers did not shorten the stage |
| A join task waited 1.3 s for pages, and then 1.7 s for the core, because only reading a page started the next fetch | A reply starts the next fetch. The bytes in flight are unchanged. The wait fell to 0.6 s |
| The deltas' scans queued behind the warming of both replicas, and their merge began only afterward | The MERGE waits only for the first replicas: 2.7 s instead of 3.7 to 4.5. But the deltas then set the time, so the phase gained nothing measurable |
| Afterward, each lookup by id ran on 89 workers. Every new file held updated rows and inserted ones, whose ids are far higher | A writer ends a file at such a gap, if both sides have 256 rows (`KeyGap`). Lookups then ran on 2 workers, but on 50 after 6 s. By inference from the files' sizes, compaction had merged the inserted rows with those of point updates. It now respects the gap too, which only `WideMergeTest` has checked |
| Join tasks held their slot for 4.5 times their CPU time, while the JIT compiler took a fifth of the core. In a test on one core, a thread that yields every 0.2 ms got 7% beside one of equal priority that never does | Lowered threads no longer yield: see [one-core](one-core.md). The ratio was still 4.4 in the last run |

## What stands in the way of 15 s

| Cost in the last run | Measurement |
|---|---|
| Decompressing copied columns | The scan takes 2.3 s of CPU time on a worker, which is fully busy for 3 s of it. Every page has a match, so only files that replace single columns would avoid that |
| Compiling code that runs once a night | The JIT compiler used 3.1 s of each core during the MERGE. In the join and the writers it took up to 31%, more than all operators |
| Seven barriers | Over the whole MERGE, the workers were about 40% idle. The last task of a stage ends at 1.4 to 2 times the median, and at 3 times in the deltas' scans. Writing in the join's tasks and aggregating the deltas there would remove three barriers |

A MERGE into a bucketed table was not examined at this size. On one machine, with 4 buckets and 60 million rows, it took 4.5 and 5.8 s, which is like the plain layout.
