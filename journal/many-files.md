# A table of 400,000 files

## Problem

`mixed` on 400,000 files killed 4 GiB workers and filled a 5 GiB coordinator. The first round kept the nodes alive, and the
second cut the CPU time for each file until `mixed` held its rates. [The last section](#figures-before-the-second-release) has the present figures.

## First round: memory

| bottleneck | change |
|---|---|
| Every query sent its own copy of all descriptors until one was acknowledged, and the hints were dropped beyond 150,000 files | A list of more than 1,024 files carries only ids. The worker fetches what it lacks, 1,024 at a time, once for all of its tasks |
| Descriptors travelled, and stayed on workers, with decoded statistics | They keep their stored form, and a worker's descriptors are bounded in bytes |
| Nothing bounded the lists of concurrent statements | Large scans queue on the coordinator, and fail with 53000 after 30 s |
| Each footer had its own schema and pinned its small file's content | Schemas are shared, and the content is a separate entry |
| `ADD FILES` left 1 GB of decoded statistics in the manifest cache | They are packed on arrival |
| Maintenance sorted all files every second: 24% of the coordinator's samples | A large, busy table is examined less often |
| Both workers missed a probe at once, apparently in a stall of the coordinator, which then ran their scans itself with a cold cache | A stall uses up a tenth of the probe's timeout. No test reproduces this |

Admission counts files rather than statements, since 400 point lookups cost less than one full scan. Small scans and
commit validation never wait. A statement holds its share only while its tasks run, so it cannot deadlock with a
reservation or a slow client.

### Measurements

200 million rows (half of `wide`'s) in 400,000 adopted files of 24 KB. One coordinator (4 or 5 GiB) and two workers
(8 GiB) ran on 12 cores of a shared machine, at a load average of 30 to 140, and got about half of them. Times are upper bounds.

| measure | result | target |
|---|---|---|
| `EXPLAIN` of a 30-day query, at the client, two runs | median 3.6 and 3.8 ms, p99 6.6 and 9.7 ms | p99 under 5 ms |
| Point UPDATE, one client, cold files | median 34 ms, p99 62 ms | 2x `standard`, which was not run beside it |
| Coordinator restart from the log, without a checkpoint | 14 s (17 and 18 s with the workers) | 10 s |
| Coordinator heap after a restart | 538 MB, or 1.3 KB a file with a path of about 80 bytes | 1 KB |
| `mixed` at 10 queries/s from a cold cache | Overloaded during its warm-up. 68 statements got 53000, no node died, and none of 563 checked answers was wrong | 40 queries/s |
| `loadTable` every 3 s during that run | 19 s for the first; then 0.3 to 1.4 s after commits | keeps up |
| Cold scan of 10 columns | 58 s, 218 CPU s on the workers | |
| `customer_id = ?` on all files, three times after that | 35, 31 and 26 CPU s | |

Whole small files displaced footers and columns. In a trial that gave them a twentieth of the cache, the three scans took 23, 11
and 7 CPU s (18 µs a file), and the deletes of `mixed` alone still needed 14 cores.

## Second round: CPU time for each file

All of `wide`, on 10 to 14 cores at a load average of 30 to 140, of which the cluster got 3 to 5. Most changes were not timed by
themselves; the shares are of profile samples before the change.

| bottleneck | change |
|---|---|
| A delete read every file | [Spanning indexes](spanning-index.md) |
| Each small file had a footer, a cache entry and a dictionary for each column, and no cached result | Bundles, below |
| A bundle's load opened its files again for each kind of query: opening was two thirds of a load | A load also takes the table's hot columns, while the cache has room |
| Strings with a common prefix tied on their 8-byte keys, and decoded each file's statistics: 16% of the coordinator | Each chunk keeps the range that all of its files share |
| Pruning visited all 6,250 chunks | Groups of 64 chunks have bounds too |
| 1.3 KB of heap a file | Bounds are built for a column when it is first filtered, ids and digests are in primitive buckets, and descriptors are shared: 0.8 KB |
| Finding descriptors: 11% of a worker, and as much on the coordinator | A direct-mapped array precedes the cache, loops overlap their cache misses, and long lists travel as bytes |
| A MERGE cached 350,000 footers once, and garbage collection took about a quarter of the workers | A change that copies rows of over 1,024 small files caches none |
| Its commit copied all markers for each rewrite that it passed: 16% of the coordinator | It copies them once |
| Adoption replies had decoded statistics: 39% of the coordinator | They, and warming requests, carry the stored form |
| A worker held 323,000 descriptors instead of its 200,000, apparently from hedges, whose cold files evicted its own | A task gets 5 ms more for each file beyond 1,024 |
| A scan that fell back to the coordinator stayed there | It returns to the workers after a second |

**A bundle is a synthetic file.** It has an id, united statistics and the union of its files' deleted sets, so morsels, kernels
and the result cache needed no change. Files that a scan does not list count as deleted, and the bundle then bypasses the result
cache. Bundles with exactly a scan's files would be simpler, but a filter on a rare value prunes a random half of the files, and each such
query would be cold. One entry for each file would have kept the work on its dictionaries.

| run of `mixed` | result |
|---|---|
| 10/s, index and bundles, 7 GB of cache for 10 GB of columns | p99 40 s. 60 queries in the 30 s of closed-loop warm-up |
| 10/s, 13 GB of cache, hot columns loaded together, the new file index | 833 queries in 45 s of warm-up; p50 30 ms on 1.1 cores. The MERGE took 94 s, and outlasted the run |
| 40/s from empty caches, at a load average of 120 | Fell behind in its warm-up |
| 20/s and 10/s, warm | The MERGE took 160 and 164 s, and reads then took up to 20 s at p99. At 20/s the writes did not catch up |
| 40/s on a tenth of the table | Held its rates; MERGE 15 s; 3,521 answers, none wrong |
| 40/s on 12 less busy cores | Held its rates; MERGE 83 s; 14,635 answers, none wrong |

Only the last two runs' answers were checked.

## Third round: the commit of a MERGE, and restarts

After the second round, reads took up to 29 s once the MERGE had committed, and a restart took 13 s. These are single runs on an idle machine with 8 cores and 32 GiB.
All of `wide` did not fit its page cache: p99 was 256 ms before the MERGE, which took 190 s, and few reads completed in the next 40 s. The later runs have 250 rows a file, so
**the gain in latency is confounded with that.** A restart does not depend on the rows.

| bottleneck | change |
|---|---|
| To prepare rollups, 350,000 changed files were sent and opened for each rollup, until the timeout | Partitions with more than 64 changed small files are scanned after the commit, from their bundles |
| Workers fetched every changed file's descriptor again | They fetch only the positions of files that they know |
| A restart replayed the MERGE and all later entries, and decoded 400,000 descriptors on one thread: 18 to 21 s | Checkpoints are eight times as frequent, and are decoded in parallel: 9.5 to 11.8 s, and 0.92 KB of heap a file instead of 1.16 |
| That checkpoint was a fifth of the coordinator's samples during the stall | It waits 15 s. The stall did not get shorter |
| Digests of locations, the first filter's bounds, and a gigabyte of bucket copies | They are skipped, built in parallel and avoided. No gain was measurable: 11.1 to 11.6 s with more entries to replay, and 11.5 to 15.9 s beside starting workers |

## What remains

- **Reads stall for about 5 s when a MERGE commits.** Every rollup entry is scanned again, the new files are cold, and the coordinator visits each changed file
  several times. No item is above a fifth of the samples.
- **A restart takes 11 s.** A third passes before the coordinator opens the log, one thread parses the checkpoint, and a third of the samples decode column statistics, which the checkpoint could store in sum.
- **The MERGE decodes all 17 columns of 86% of the files.** Alone on a tenth of the table it took 23 CPU s: a quarter in zstd on pages of
  1,000 values, a tenth in Thrift.
- **Iceberg allows one vector for a file,** so a changed vector rewrites its manifest of 1,024 entries, and each delete changes a hundred
  files. Smaller manifests would trade that against readers' time; they were not tried.

## Figures before the second release

`mixed` holds 40 queries/s and its write rates on 400,000 adopted files, **but misses its p99 target of 250 ms, because reads take up to 4.5 s in the six seconds
around the MERGE's commit.** In one run of 300 s, recorded at commit 26eaf25e, no statement failed, and none of 14,604 answers was wrong.

One coordinator (4 GiB), two workers (6 GiB) and the driver shared an otherwise idle virtual machine with 8 cores (AMD EPYC) and 32 GiB, with default options and a
directory store. **The files had 250 rows each, a quarter of `wide`'s,** so that they fit into that memory beside the heaps. The table was first adopted and indexed,
and one scan cached the dashboards' columns.

```sh
bin/wharf bench mixed --scale wide --rows 100000000 --no-load
```

| `mixed` | |
|---|---|
| Dashboard p50; p99 | 13 ms; **578 ms**. Before the MERGE, p99 was 73 ms |
| Median privacy delete; point UPDATE; INSERT | 60; 24; 88 ms |
| MERGE of 1 million rows | 25 s |

| Target | Measured |
|---|---|
| Planning a 30-day query in 5 ms at p99 | 8.7, 4.6, 4.2 and 4.1 ms in four consecutive rounds of 1,000 `EXPLAIN`s after a restart, at the client |
| Restart in 10 s | **Missed:** 11.1 to 11.6 s from `cluster start` to the answer of a point lookup, in three restarts after `mixed`, and 11.5 to 15.9 s beside workers that had just started. Loading a checkpoint of 219 MB and the later entries takes 7 s |
| 1 KB of heap a file | Counting the coordinator's whole live heap, 0.80 KB before `mixed`, and 0.96 KB after it and a restart. **Missed without the restart:** 2.2 KB, which includes the rollup cache and the log's recent history |

With all 400 million rows, the 16 GB of files exceeded that machine's page cache, and the MERGE took 190 s. That run preceded the present handling of
large changes, and reads were refused after the commit. [journal/many-files.md](many-files.md) has each bottleneck.

These have been measured only on release 11d07ce, with all of `wide` on 12 shared cores:

| Cost | Measured on 11d07ce |
|---|---|
| A point UPDATE | Medians of 17 to 25 ms, against 17 to 24 ms on 100 of `standard`'s files, in four alternating rounds |
| Iceberg `loadTable`, 15 s apart during `mixed` | 10 s for the first; at most 1.9 s until the MERGE committed, 13 s just after, then 3.9 to 5.7 s. 22 loads wrote 889 MB |
| Building the [spanning indexes](../docs/architecture.md#finding-rows-by-key) | 70 s; 0.4 ms of worker CPU a file; 1.8 bytes an entry |
| Caching the dashboards' 11 columns | 0.6 to 0.8 ms of worker CPU a file; 24 bytes a row |
