# A table of 400,000 files

## Problem

`mixed` on 400,000 files killed 4 GiB workers and filled a 5 GiB coordinator. Now no node dies, but **`mixed` has not
held its rates on this table**: what remains is the CPU time that workers spend on each file.

## Bottlenecks removed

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

## Measurements

200 million rows (half of `wide`'s) in 400,000 adopted files of 24 KB. One coordinator (4 or 5 GiB) and two workers
(8 GiB) shared 12 cores with other jobs, at a load average of 30 to 140, and got about half of them. Times are upper bounds.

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

## What remains

- **Whole small files displace footers and columns.** They are most of the cached bytes, so the table above had not
  become warm after four scans. In a trial that gave them a separate twentieth of the cache, the three scans took 23, 11
  and 7 CPU s (18 µs a file). `mixed` at 10 queries/s still fell behind, since its deletes alone then need 14 cores.
  Its MERGE committed in 79 s, none of 681 checked answers was wrong, and `loadTable` took 0.2 to 2.1 s, and up to 7.7 s
  at the end.
- A privacy delete reads `customer_id` of every file, because adopted files have no key index, and a 500-row file would
  not use one. At 2 deletes/s that is 800,000 files/s. An index over many files would remove it.
- With 13 GiB workers, cache lookups took 38% of the samples: one for the footer and one for each column. A small file
  could keep its columns in one entry. Files under 1,024 rows also bypass the result cache.
- Of the heap for each file, 0.1 KB is a second descriptor in the manifest cache, 0.3 KB the bounds, and most of the rest the
  path and the packed statistics, which repeat the bounds.
- A task that has fallen back to the coordinator stays there when the workers return.
- `ADD FILES` replies and cache warming still send decoded statistics.
