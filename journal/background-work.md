# Background work beside dashboards

Compaction was suspected of slowing dashboards through CPU time and through the column cache. Both were measured on a shared machine,
with 10 million rows.

On two cores, queries had a median of 15.2 ms during an `OPTIMIZE` and 16.2 ms after it. Their 90th percentiles were 34.9 and 25.7 ms. Rewrites
cached no columns. But the caches grew from 1,576 to 2,576 MB, because the replaced files stayed in them, with the frequencies that keep new entries out.
`RemovedFileEvictor` now evicts these files 5 to 10 s after the commit.

## Not adopted

- **A higher nice value on larger workers.** The nodes of a local cluster have separate sessions, which Linux schedules as groups, so it would not act between them.
- **All slots for queries of 80 ms to 1.5 s of CPU time.** They share `--contended-threads` with bulk work. Lifting the limit for 5 ms after each of their
  activities changed their median beside a bulk query from 145, 116 and 123 ms to 127, 109 and 112. The 90th percentile moved both ways. A query that
  waited in the queue did not renew the 5 ms, so the rule depended on timing. It needs a count of such queries instead.
- **The level of maintenance for every write of over 80 ms.** The noise of `bench-bi` on this machine exceeded any likely effect.
