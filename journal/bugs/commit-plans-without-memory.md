# COMMIT planned writes outside the plan memory

- **Found by:** a model-run design review. No load has exhausted a heap this way.
- **Cause:** plan memory was taken by the length of a message, but a short one can run 16 MiB of deferred upserts, or a second run.
- **Fix:** both take it from a pool of their own, since the statement that they precede may hold some. A second run takes it once, before it reserves
  rows.
- **Cost:** large commits can wait for each other. The pool is an eighth of the heap.
- **Tests:** `EarlierWritesMemoryTest` checks the pool, but not its callers.
