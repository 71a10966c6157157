# The one-hour soak

**No soak has shown flat latency yet.**

## Method

`bench mixed --rows 40000000 --duration 3600 --write-multiplier 12.5 --ingest-rate 1 --record DIR` at commit 7d6bef4: 51 commits
a second, ten times the usual number. Ingest kept its usual rate, because ten times that would put 36 million rows into the
day that half of all reads use. Two coordinators (1.5 GiB), two workers (4 GiB) and the driver shared four vCPUs of a machine
whose other cores were overloaded. `system.nodes` and `system.tables` were sampled every 30 s.

## Results

No statement failed, no node exited, and none of 331,107 answers was wrong.

| Minutes | 0-10 | 10-20 | 20-30 | 30-40 | 40-50 | 50-60 |
|---|--:|--:|--:|--:|--:|--:|
| Median of each second's dashboard p50, ms, for each 5 minutes | 7.4, 7.6 | 7.2, 16 | 40, 49 | 29, 33 | 33, 16 | 17, 19 |
| Least heap after a collection, MB: a worker | | 2,512 | 2,569 | 2,646 | 2,562 | 2,634 |
| One coordinator | | 578 | 738 | 748 | 746 | 813 |
| The other | | 807 | 985 | 1,128 | 1,178 | 1,216 |

- **The file count was flat** at 815 to 950, with one sample of 1,166 while the large files were being rewritten. So were file descriptors and threads.
- **Workers' heaps were flat** once their caches were full, after about 15 minutes.
- **Coordinators' heaps were not.** The suspect is `CommitLog`'s 64 replay starts, one for each 4 MiB of log, each of which pins
  its own version of the inline deleted sets. They are bounded in number but not in bytes, and the run wrote 190 MB of log. No heap dump was taken.
- **Latency was not flat.** It rose in the 17th minute. Three causes coincide, and the run cannot separate them: the host began to take
  CPU time from the machine (23% of these vCPUs at the end), the workers' caches had just filled, and a coordinator's heap was two thirds full.
- The store grew to 14 GB for a table of about 1 GB, since history is kept for 7 days.

## A second run, with a heap dump

The same command and heaps ran at commit c2cd8b89, on six cores of an overloaded machine. Latency again rose from the 17th minute, and the committer began to fail its own
tasks for lack of memory, so the run was stopped after 27 minutes and no answer was checked. Of the 665 MiB that were live, position maps took 114, the log's history 113, the rollup cache about 130,
the column cache 87 and idempotency keys 33. Only [the position maps](bug-position-maps-fill-heap.md) had a limit that ignored the heap's size, besides the log's history, which now follows it too.
