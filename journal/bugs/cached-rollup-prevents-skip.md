# A cached empty aggregation let a huge join run

- **Found by:** an independent model-run test of skipped joins.
- **Symptom:** a query skipped its huge join in the first run, and timed out in later ones.
- **Cause:** the rollup cache replaced the empty scan, which `EmptyInputMonitor` needs for its probe, by an input that forbids a restart.
- **Fix:** a cached aggregation without groups does not replace a scan that could make a join unnecessary.
- **Failed attempts:** the first fix exempted an aggregation with a joined table, which an independent model-run test showed to time out in the same way. Rejected, not built: a restart that reads the cached states again, because the probe would still lack its scan.
- **Cost:** such an aggregation is computed in each run, even if the join is fast; not measured.
- **Test:** `SkippedJoinInputTest.skipsInputBesideEmptyView` and `skipsInputBesideEmptyViewWithJoinedTable`.
