# Comparing with Trino on a cluster

Trino had run `mixed` only on one node. [docs/scaling.md](../docs/scaling.md#beside-trino) has the comparison on four machines. This entry has its setup decisions.

## Store and cache

Both engines used MinIO. The simulated store has no HEAD request and no delimiter in listings, so it was not tried with Trino.

Wharf's workers cache remote files on local disk, so Trino got `fs.cache.enabled` with 8 GB on each node. That cache needs the Alluxio jars, and also the RocksDB jar:
removing it to shrink the copy made the catalog fail at start-up.

## Tuning

Each row is 12 s of dashboard queries on 16 closed-loop connections, in this order and with the same literals.

| Session settings | Queries |
|---|--:|
| Defaults | 132 |
| `columnar_filter_evaluation_enabled = false` | 98 |
| `task_concurrency = 2` | 180 |
| Both | 145 |
| Defaults | 231 |

The JVM's warm-up outweighed the settings, so the effect of `task_concurrency` is unknown, and the defaults stayed. Trino's closed-loop rate rose from 4 queries/s after the load
to 20, 23, 28 and 28 in the warm-ups of its four runs. The ratios come from the third run. Wharf's three warm-ups, each on a newly loaded table, had 36, 229 and 315 queries/s.
The first of these was not profiled.

Trino's workers were CPU-bound. D4 cost 2 to 9 CPU-seconds, and the most frequent frames in five thread dumps were method handle calls. The probable cause is that
Trino generates a filter class for each literal, which starts uncompiled. A privacy delete read 510 MB and cost at least 4 CPU-seconds, and concurrent ones often failed at commit.
The four MERGE attempts whose times were read took 25 to 29 s each before they failed at commit.
