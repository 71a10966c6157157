# A computed or repeated array exhausted the coordinator's heap

- **Found by:** an independent model-run test of clients.
- **Symptom:** `id = ANY(string_to_array($1, ',')::bigint[])` with 3 million keys, or 40 uses of one array parameter, ended a coordinator of 512 MiB.
- **Cause:** the optimizer expands each constant array into an IN list, but only an array parameter's elements were charged, and only once.
- **Fix:** the expansions of one statement have the limit that an array parameter has.
- **Rejected, not built:** charging every comma of every text parameter, which would refuse ordinary JSON documents.
- **Left:** such statements do not queue for each other, so several just below the limit can still exhaust the heap together.
- **Cost:** none below the limit.
- **Test:** `CoordinatorMemoryTest.refusesComputedOrRepeatedArraysThatExceedTheHeap`.
