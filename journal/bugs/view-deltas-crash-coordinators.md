# The deltas of bulk loads ended the coordinators

- **Found by:** an independent model-run test of views, caches and layouts.
- **Symptom:** OutOfMemoryError after four INSERTs of 50,000 rows into a table with 16 large views, on heaps of 512 MB.
- **Cause:** each delta had a limit, but their sum had none. Segments did not count the deltas that they held.
- **Fix:** deltas, queued captured rows, builds and stored objects reserve from the operator memory (`StatePools`). A large write computes 8 views at a time. Segments count their deltas, and are evicted as soon as deltas may have used up the headroom. A first version kept the builder's batches of 16 MiB, which a small pool refused every time, so batches now follow the pool.
- **Cost:** a partition whose delta is refused is scanned again. A large view is stored in several objects, 5 s apart. A start loads only the objects that fit, and lists them twice.
- **Tests:** `ViewLimitsTest.deltaThatExceedsTheMemoryIsNotKept`, `startLoadsOnlyTheStoredObjectsThatFit` and `SegmentTest`.
