# Comparing with Trino on a cluster

Trino had run `mixed` only on one node. [The last section](#figures) has the comparison on four machines. This entry has its setup decisions.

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

## Figures

On the same four machines and 100 million rows, Wharf held `mixed` at 40 queries/s, and Trino 483 with Iceberg passed at none of 40, 10 and 5.
At 5 queries/s with a tenth of the writes, Trino's reads held their rate, but its MERGE never committed. **Its dashboard p99 was then 22 times Wharf's before the MERGE,
and 91 times over the whole run.** The second ratio compares unequal runs: Trino's spent 135 of 165 s retrying the MERGE.

| | Wharf, 40/s, two runs | Trino, 40/s, two runs | Trino, 10/s | Wharf, 5/s | Trino, 5/s |
|---|--:|--:|--:|--:|--:|
| `--write-multiplier` | 1 | 1 | 0.1 | 0.1 | 0.1 |
| Reads | Held | 10 s behind within 20 s | 10 s behind during the MERGE | Held | Held |
| Dashboard p50; p99 before the MERGE, ms | 14; 73 and 11; 38 | | 378; 1,620 | 12; 37 | 173; 799 |
| The same over the whole run | 14; 72 and 10; 36 | | | 13; 61 | 910; 5,591 |
| Median commit, ms | 56 and 38 | | 2,376 | 59 | 3,992 |
| MERGE of 1 million rows, s | 6.3 and 3.6 | Not reached | 55, after the other writes stopped | 3.1 | Refused five times for conflicts |
| Answers checked; wrong | 7,440; 0 | 1,460; 0 | 1,014; 0 | 790; 0 | 1,371; 0 |

```sh
bin/wharf bench mixed --scale standard --rows 100000000 --warm-up 15 --duration 60 --merge-at 30 --after-merge 15 \
  --rate 5 --write-multiplier 0.1 --url "$url"    # for Trino, add --connections 16 --writers 4
```

The virtual machines had 8 cores (AMD EPYC) and 32 GiB, differed in speed, and were connected through tunnels. One ran the client, the coordinator (8 GiB heap) and MinIO,
and three ran a worker each (12 GiB). Both engines stayed up, and their runs alternated. Wharf, at commit 626e7024, had default options, which include its result caches, and was reloaded for each run.
Trino has no result cache. It had Iceberg format 3, one file for each day, statistics, a Bloom filter on `customer_id`, 20 commit retries, a file metastore, its file system and footer caches, LZ4 exchanges
and `explicitPrepare=false`. Its table was rolled back for each run, and was never compacted.

The ratios come from one pair of runs, with 143 queries before the MERGE, so they are rough. These were not measured: Trino below 5 queries/s or between 5 and 10,
Wharf's highest rate, either engine with a machine's whole memory, Wharf without its result caches, and Trino on more machines.
[journal/trino.md](trino.md) has the brief tuning of Trino.
