# A table of 400,000 files

## Problem

`mixed` on 400,000 files killed 4 GiB workers and filled a 5 GiB coordinator. The first round kept the nodes alive, and the
second cut the CPU time for each file until `mixed` held its rates. [docs/scaling.md](../docs/scaling.md#400000-files) has the present figures.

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

## What remains

- **Reads stall after a MERGE commits.** The coordinator used 130 CPU s in 29 s. At that moment workers fetch 350,000 descriptors
  again, 300 delayed writes arrive, and publication rewrites every delete manifest. That run also had a check that read every file
  of each slow scan many times a second, 30% of the coordinator's samples even before the MERGE. It is fixed, but the run was not
  repeated, and earlier runs stalled without it. Sending new deleted sets before the commit is the next thing to try.
- **The MERGE decodes all 17 columns of 86% of the files.** Alone on a tenth of the table it took 23 CPU s: a quarter in zstd on pages of
  1,000 values, a tenth in Thrift.
- **A restart is one thread's work:** 20% of its samples parse the manifest, 15% apply it, and a third are garbage collection and
  compilation. It took about 5 s once, by the log's timestamps. A checkpoint in parts could be read in parallel.
- **The coordinator holds 0.55 KB more for each file after `mixed`,** presumably in Roaring bitmaps of a few positions and in the markers of the log's history.
- **Iceberg allows one vector for a file,** so a changed vector rewrites its manifest of 1,024 entries, and each delete changes a hundred
  files. Smaller manifests would trade that against readers' time; they were not tried.
