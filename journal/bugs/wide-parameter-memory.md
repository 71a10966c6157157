# Wide parameters exhausted the coordinator's heap

**Found by:** an independent model-run test of the clients.

**Symptom.** 20 concurrent INSERTs of a 10 MiB `bytea` ended a 1 GiB coordinator.

**Cause.** Received messages and their decoded copies were in no limit.

**Fix.** `FrameDecoder` charges a large message before it allocates the body. One that does not fit is discarded, and fails its statement with
53200. The copies that decoding and planning make are covered by `PlanMemory`.

**Cost.** Messages that together exceed a quarter of the heap are refused rather than queued.

**Test:** `CoordinatorMemoryTest.answersOrRefusesConcurrentWideParameters`
