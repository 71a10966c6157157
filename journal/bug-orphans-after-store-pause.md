# Unreferenced data files after a pause of the store (open)

**Found by** an independently written, model-run history checker, in its one complete run at cf2eb97d: 30 minutes with seed 5201, 3 coordinators, 3 workers and MinIO, at a load average of 60 to 120.
It checked 56,141 statements and 14,673 commits under 185 faults. Its two other loads, of 15 minutes and 25,768 commits together, passed.

**Symptom.** After `VACUUM RETAIN '0 seconds'`, the store had five Parquet files of two tables that `system.files` did not list (P8). `verify` found no damage, and no write was lost or doubled.

**Cause.** Unknown. All five have the start version 23583, at which the store was paused for 13 s; a drain and a kill followed before the VACUUM. Their uploads may have arrived after it,
or a background rewrite may have replaced them between the VACUUM and the query. Neither was confirmed.

**Fix.** None was tried, and there is no test.

**The run's two other reports** are, by a reading of its record, faults of the checker. It was not changed or rerun.

| Report | Record |
|---|---|
| A stale snapshot, 22856 after 22866 | A SERIALIZABLE transaction's first statement began before 22866, and was canceled inside a savepoint. The snapshot stayed pinned, as in PostgreSQL, but the checker dated it by the next statement |
| A row missing in a past version | A transaction pinned at 20246 read version 20133 after that row's ERASE had committed at 20248. Past versions hide every erased row, which the manual did not say of pinned transactions |
