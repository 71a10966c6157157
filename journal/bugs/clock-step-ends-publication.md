# One wrong clock deleted a published Iceberg snapshot

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One coordinator's clock was two hours ahead during a VACUUM. The snapshots that another had published were deleted, and its catalog kept naming the deleted manifests, even after new commits.

**Cause.** A lease expired by the collector's wall clock alone. The publisher trusted its own record of the lease.

**Fix.** A lease ends only when both the wall clock and the log's running time have passed its expiry (`LeaseTime`). The publisher renews it when either comes near, and deletes replaced manifests by the same rule.

**Rejected.** Running time alone: a restarted coordinator's can be an hour behind the leader's, so its leases would end early. Judging by when the lease's sequence was replaced needs no new name, but keeps an idle table's series for up to an hour longer.

**Cost.** A lease's name has one more number. A stop of the cluster no longer ages a lease, so a VACUUM after it can keep a published snapshot for the rest of its retention. A purge still ends it.

**Test.** The cases of `PublicationsTest` with a wrong clock.
