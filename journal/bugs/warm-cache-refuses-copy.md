# A warm cache made a worker refuse a COPY

**Found by:** an independent model-run test of [the fix for ordinary wide files](ordinary-loads-refused-for-memory.md), which caused it.

**Symptom.** On an idle worker of 1 GiB, a COPY of 185 `bigint` columns succeeded at first, and failed with 53200 once queries had filled the column cache. The second release loaded it.

**Cause.** A row group that exceeds the decoders' limit needed an eighth of the heap free below 85%, so it failed at 72%. A third of the cache never shrinks, and counts toward that.

**Fix.** It needs a sixteenth, and so fails at 79%, still before `HeapGuard` stops other tasks at 80%.

**Cost.** Less slack between that refusal and the failure of other tasks. Files at the new threshold still depend on the cache.

**Test:** `warm_cache_refuses_copy.py`.
