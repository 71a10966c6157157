# Queued INSERTs exhausted the coordinator's heap

**Found by:** an independent model-run test of access control and stress.

**Symptom.** 400 clients that each sent a 60 KB INSERT ended a 1 GiB coordinator.

**Cause.** A statement is bound before it queues for admission, and `PlanMemory` ignored texts under 64 KiB.

**Fix.** Texts count from 1 KiB on. Those under 64 KiB have a pool of their own: in one pool, a dashboard would wait behind its own user's
long statement. The users' reserves had no bound on their sum, and now have one. COMMIT and ROLLBACK are too short to wait.

**Cost.** A burst beyond the pool waits before admission, in order of arrival. Not measured.

**Test:** `CoordinatorMemoryTest.commitsBurstOfMultiRowInserts`
