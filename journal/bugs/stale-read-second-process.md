# A coordinator took its address for proof of freshness

**Found by:** an independent model-run test of the commit path under faults. A second one found the late log write.

**Symptom:** A paused coordinator was replaced under its address and resumed. Each process then returned rows that the other had deleted. A
killed committer's late log write also stayed invisible until the next commit.

**Cause:** A coordinator without peers trusted its own snapshot, and one with peers their reports. Both assume one process at each address.

**Fix:** Every read barrier probes the store, here or through a peer. Reports count only when no such probe has succeeded for a second, so
that reads survive an outage of the store. That leaves one case: all listed coordinators are cut off from the store, and a second process at
one of their addresses commits. They cannot tell it from a mere outage, and the replacement cannot tell them from stopped ones, so a fix
would end either reads in an outage or restarts after one.

**Cost:** One GET for each barrier, which concurrent statements share, and so S3's latency for each statement. The first reads of an outage
wait up to 1 s. A sole coordinator serves no fresh read while its store is down.

**Test:** `ReadBarrierTest`. `replaced_coordinators_without_store_read_stale.py` shows the remaining case.
