# Array parameters exhausted the coordinator's heap

**Found by:** independent model-run tests of the clients and of stress.

**Symptom.** `id = ANY($1)` with 6 million keys, or 16 at once with 1 million each, ended a 1 GiB coordinator.

**Cause.** The array is planned as an IN list, but only the statement's text was charged.

**Fix.** `ParameterSizes` counts a Bind message's bytes and elements before it is decoded, and both Bind and Execute hold that much
`PlanMemory`. Counting each byte as a character was rejected, because it refuses arrays of long strings that fit easily.

**Cost.** One statement can have about 3 million elements for each GiB of heap. Speed was not measured.

**Test:** `CoordinatorMemoryTest.queuesLargeArrayParameters` and `refusesArrayParameterThatExceedsTheHeap`
