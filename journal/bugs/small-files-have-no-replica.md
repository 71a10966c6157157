# Small files had no second replica

- **Found by:** an independent model-run test of execution.
- **Symptom:** after the loss of a zone, a dashboard read that zone's files of up to 8,192 rows from the store.
- **Cause:** `CacheReplicator` skipped small files, because they are cached in bundles, which differ between workers.
- **Fix:** the other replica loads the bytes of each small file that is scanned repeatedly, and so has them on its disk. It decodes them at its first scan.
- **Cost:** one call and one store read for each such file, for up to a second of each round. A worker tracks 16,384 of them, and no move of a shard waits for them.
- **Test:** `SmallFileReplicaTest`, and `manual/small_files_have_no_replica.py`.
