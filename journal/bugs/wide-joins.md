# Concurrent joins of a wide table exhausted a worker's heap

**Found by:** the project's own list of suspected bugs; confirmed by an independent model-run test of access control and stress.

**Symptom.** 50 users' self-joins of 400 columns ended both 1 GiB workers.

**Cause.** Heap dumps showed 50 to 74 attempts with about 900 MiB, most of it batches in flight and the pages that join builds were filling. No pool accounts for those, and so many grew faster than `HeapGuard` could fail them.

**Fix.** Tasks with at least 100 columns also pass a queue that counts their columns, and start slowly while the CPUs have a backlog or the heap is nearly full. The batches themselves are still unaccounted, so `HeapGuard` remains the last bound. Cost: under such a load, a wide query can wait 10 s for each group of tasks before it.

**Test:** `wide_joins_crash_worker.py`, in `ReproductionsTest`.
