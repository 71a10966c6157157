# Rollbacks of the store that a read does not notice (open)

**Found by** the project's own list of limits, after the fix for [a lost tail of the log](lost-log-tail.md).

## A running coordinator answers from its old state

**Symptom.** For up to a second after a rollback, a read returns commits that the store has lost. It would also miss those that a new process has made since.

**Cause.** A read barrier finds the next slot absent, as it also is after a rollback. The newest known entry is read again only before a commit and once a second.

**Failed attempt.** Each probe also read that entry, in parallel, and the barrier then threw its XX001. That refused the first read in the simulator, with and without a peer.
It doubled the GETs of every barrier, and two fault tests lost their reach. `CommitSimulationTest` no longer caught the planted `STALE_PEER_REPORT` with any of its seeds, for a reason that was not found.
`WarehouseIdentityTest`'s write to a directory without its warehouse was refused before it reached the check under test. The change was undone.

**Fix, on a directory.** After a probe has found the next slot absent, it reads one byte of the newest entry, and runs the full check only if that is missing. `CommitSimulationTest` and `WarehouseIdentityTest` pass unchanged.

**Cost.** One more local read for each probe, which concurrent barriers share. Not measured.

**Left.** On S3, a barrier uses the coordinators' reports and makes no request. A rollback changes nothing that those can observe, so noticing it needs a store request in every statement, which would add the store's latency to all of them.
On a directory, one byte does not show that a new process has refilled the slot within that second.

**Test.** `coordinator_outlives_rollback.py`. `coordinator_outlives_rollback_on_s3.py` is expected to fail.

## The store and all local directories go back together

**Symptom.** The cluster starts without acknowledged commits, and reports nothing.

**Why no fix exists.** Every byte that a node can read then equals that of a cluster that stopped at the time of the copy and lost nothing, and that one must start.
The clock shows only a stop. Evidence would have to lie outside both, with a client or in a second store.

**Test.** `store_and_nodes_rolled_back.py` is expected to fail. Its control rolls back only the store, which is refused.
