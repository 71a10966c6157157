# A computed or repeated array exhausted the coordinator's heap

- **Found by:** an independent model-run test of clients.
- **Symptom:** `id = ANY(string_to_array($1, ',')::bigint[])` with 3 million keys, or 40 uses of one array parameter, ended a coordinator of 512 MiB.
- **Cause:** the optimizer expands each constant array into an IN list, but only an array parameter's elements were charged, and only once.
- **Fix:** each expansion is charged to the statement's memory, apart from the elements for which its text and array parameters were charged.
- **Failed attempt:** a limit for each statement alone. Sixteen concurrent statements below it still ended the coordinator.
- **Rejected, not built:** charging every comma of every text parameter, which would refuse ordinary JSON documents.
- **Cost:** a statement waits for its first such array, and fails with 53200 if a further one does not fit. Without the wait, a third of 60 ordinary lookups failed.
- **Test:** `CoordinatorMemoryTest.refusesComputedOrRepeatedArraysThatExceedTheHeap`.
- **Later symptom:** on a loaded machine, one of those 60 lookups still failed now and then. The statements that wait for memory filled the pool to its last megabyte,
  and a client's Bind message, which cannot wait, was then refused. Waiting reservations now leave a quarter of the pool free (`ClientMemoryTest`).
  The burst itself did not fail in three runs of the old code on two cores, so the test fixes the order instead.
