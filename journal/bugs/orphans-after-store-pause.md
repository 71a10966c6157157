# Unreferenced data files after a pause of the store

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

## The later investigation

**Probable cause: MinIO's leftovers, which are not objects.** The checker does not list the bucket. It matches `*.parquet` in MinIO's data directory, where each object is a directory.

An experiment without any Wharf node reproduced the symptom. Forty threads wrote objects of 4 to 1,000 KiB through `S3ObjectStore` to MinIO RELEASE.2025-01-20T14-49-07Z,
which got SIGSTOP for 13 s, longer than the client's socket timeout of 10 s. Every listed object was then deleted.

| Uploads | Pauses of 13 s | Objects still listed | Directories left on disk |
|---|--:|--:|--:|
| Began during the pause | 3 | 0 | 0 |
| Were in flight when it began | 6 | 0 in both rounds with leftovers | 4, after 2 of the pauses |

Each directory was `<name>.parquet/<uuid>/part.1`, without `xl.meta`, from an upload of 200 or 1,000 KiB. No collector can find it through a listing.
The first attempts found nothing: their uploads began after the pause, or debug logging had slowed the client.

**Every way that a reading of the collector found** for an object to outlive `VACUUM RETAIN '0 seconds'`:

| Way | Deleted by | Test | Fits the run? |
|---|---|---|---|
| The upload arrives after the listing | The next VACUUM, or the daily listing; the hourly collections skip it | `SurvivingObjectsTest` | Hardly: every node was killed and restarted over 10 s before the VACUUM |
| A reservation on any table limits the watermark | A collection after its end | The same | Hardly: a dead owner's expires in 2.5 s, and it would keep later versions' files too |
| A statement starts after the watermark | The next VACUUM | The same | No: the files had an older start version |
| A compaction commits after the VACUUM's snapshot | The next VACUUM | The same | Hardly: automatic compaction had been off for 10 s |
| The store refuses a deletion | The next VACUUM | The same | No: the VACUUM would have failed |
| A publication lease | A collection after its expiry | `PublicationsTest` | Hardly: it would keep later versions' files too |

A compaction that is still running at the watermark leaves nothing, and its commit is refused. None of these ways loses an object for good, so the collector is unchanged.
The reservation's effect was silent, and now has a NOTICE.

**Not proven:** that the five names were such directories. The run's store was not examined, and the checker was neither changed nor rerun.
It should list the bucket, and report directories without `xl.meta` separately.
