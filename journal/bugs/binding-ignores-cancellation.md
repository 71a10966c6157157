# Binding ignored a cancellation

**Found by** stress tests with `read_parquet`, in which statements with a timeout of 15 s ended after 31 s.

**Cause.** Only planning ran inside `PlanningCancellation`. The wait for the memory of a CSV sample checked a `CancellationScope` that binding does not have, so each file could wait for 30 s.

**Fix.** Binding runs inside `PlanningCancellation` too, and checks it at each FROM entry and in that wait. A single listing or read of a footer still runs to its end.
With a timeout of 10 s, 100 statements that each name a file of 1,600 columns 200 times still took 21 s on a busy machine, for an unknown reason.

**Test.** `FileFunctionTest.timeoutEndsTheSamplingOfFiles`.
