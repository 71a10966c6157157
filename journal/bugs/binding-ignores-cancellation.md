# Binding ignored a cancellation

**Found by** stress tests with `read_parquet`, in which statements with a timeout of 15 s ended after 31 s.

**Cause.** Only planning ran inside `PlanningCancellation`. The wait for the memory of a CSV sample checked a `CancellationScope` that binding does not have, so each file could wait for 30 s.

**Fix.** Binding runs inside `PlanningCancellation` too, and checks it at each FROM entry and in that wait. A single listing still runs to its end.

**A second cause.** With a timeout of 10 s, 100 statements that each name a file of 1,600 columns 200 times still took 21 s on a busy machine. In a thread dump, all late ones were decoding a footer, and waited for `HeapGuard`.
That wait, and the one for the permits of large footers, also check only the `CancellationScope`. The inference of columns now has one, since no other statement shares its reads.
In two runs of each build on four shared cores, the last statement ended after 12 and 13 s before this change, and after 10 and 11 s with it.

**Test.** `FileFunctionTest.timeoutEndsTheSamplingOfFiles` and `timeoutEndsTheWaitForTheMemoryOfAFooter`.
