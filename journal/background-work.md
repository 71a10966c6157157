# Background work beside dashboards

Compaction was suspected of slowing dashboards through CPU time and through the column cache. Both were measured on a shared machine,
with 10 million rows.

On two cores, queries had a median of 15.2 ms during an `OPTIMIZE` and 16.2 ms after it. Their 90th percentiles were 34.9 and 25.7 ms. Rewrites
cached no columns. But the caches grew from 1,576 to 2,576 MB, because the replaced files stayed in them, with the frequencies that keep new entries out.
`RemovedFileEvictor` now evicts these files 5 to 10 s after the commit.

## Three lanes

The slowest dashboard queries use over 80 ms of CPU time, so they left the short lane. Beside bulk work they then shared its `--contended-threads`, which are 2 for each of two workers on 8 cores.
They now have a lane of their own, with all slots.

Six variants took turns every 4 s in the same processes, so that they had the same code, caches and host. Each of three clusters had 8 cores of an idle machine, 2 coordinators and 2 workers, and ran `bench-bi retail` at
50 queries/s for 144 s beside one repeated statement. Answers were not checked. The cells have the mean and the p99 in ms of the 190 to 620 queries that overlapped that statement, so **a p99 rests on 2 to 6 queries**.

| Variant | Beside OPTIMIZE | Beside a MERGE of 120,000 rows | Its time, ms | Beside an aggregation of all rows | Its time, ms |
|---|--:|--:|--:|--:|--:|
| The queries that overlapped nothing | 10.9; 42 | 10.4; 39 | | 9.5; 35 | |
| Two lanes | 12.2; 44 | 15.0; 56 | 302 | 15.1; 65 | 1,377 |
| Three lanes | 13.6; 51 | 12.9; 42 | 276 | 15.1; 53 | 1,276 |
| **And bulk jobs pause at the worker's share of the cores** | 12.6; 47 | 12.3; 44 | 270 | 12.4; 49 | 1,199 |
| They pause at half of that share | 13.8; 72 | 13.4; 70 | 276 | 14.1; 61 | 1,352 |
| The chosen one, with every write of over 80 ms as bulk work | 12.7; 61 | 12.0; 47 | 305 | 12.3; 54 | 1,183 |
| The same at half of the share | 13.0; 45 | 12.9; 39 | 315 | 13.6; 52 | 1,245 |

The mean delay beside the aggregation halved, and that statement did not become slower. The MERGE is hardly ever bulk work, so its differences are probably noise. Beside OPTIMIZE nothing changed.

**Wrong guess:** that compaction doubles p99. On an idle machine it added about a tenth, even before this change. The earlier figure came from a busy one, and from before `RemovedFileEvictor`.
Beside OPTIMIZE and the MERGE, query tasks of over 20 ms were hardly ever blocked on a lock or the store. But their threads held a slot for 1.3 to 2.1 times their CPU time in every variant, so the kernel is what they wait for:
each worker starts a thread for every core of the machine. Garbage collection and a remote store's connections were not examined.

## Not adopted

- **A higher nice value on larger workers.** The nodes of a local cluster have separate sessions, which Linux schedules as groups, so it would not act between them.
- **All slots for queries of 80 ms to 1.5 s of CPU time.** They share `--contended-threads` with bulk work. Lifting the limit for 5 ms after each of their
  activities changed their median beside a bulk query from 145, 116 and 123 ms to 127, 109 and 112. The 90th percentile moved both ways. A query that
  waited in the queue did not renew the 5 ms, so the rule depended on timing. The third lane replaced it.
- **The level of maintenance for every write of over 80 ms.** The noise of `bench-bi` on this machine exceeded any likely effect.
