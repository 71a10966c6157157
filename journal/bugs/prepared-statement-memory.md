# Prepared statements exhausted the coordinator's heap

**Found by:** independent model-run tests of the clients and of stress.

**Symptom.** 34 prepared statements of 470 KB, or a pool's ordinary statement caches, ended a coordinator.

**Cause.** Each statement kept its syntax tree, with no limit on their number or size.

**Fix.** A driver's statement keeps its text, and its tree only in a bounded cache. `ClientMemory` charges statements and portals until they
are closed. It refuses instead of waiting, since only a client can release them. Charging the trees instead would have refused ordinary
pools at a small part of the heap.

**Cost.** A statement whose tree has left the cache is parsed again at each execution. Not measured.

**Test:** `CoordinatorMemoryTest.runsPreparedStatementsWhoseSyntaxTreesExceedTheHeap` and `limitsPreparedStatementsOfOneUserUntilDeallocate`
