# A cut-off coordinator showed erased rows in past versions

**Found by** an independent model-run check of the promises.

**Symptom.** A coordinator that reached neither the store nor a peer answered `FOR VERSION AS OF` with an erased row, if the table had got its erase key during the partition.

**Cause.** Without a read barrier, it served the past versions of tables that had no erase key in its last known snapshot. That snapshot proves nothing about a later key.

**Fix.** The exception is deleted: every query needs the barrier, unless its session has set `last_known`.

**Failed or rejected attempts.** The earlier fix refused only tables with a known key. Making the first ERASE wait for all coordinators would let one dead machine block a privacy request.

**Cost.** On such a coordinator, a query of a past version needs `SET wharf.read_mode = 'last_known'` too. `TransactionTest` and `LostCoordinatorsTest` now expect 57P03 without it, and the rows with it.

**No fix is possible** for `last_known` mode, or for the roles that it uses. It must answer in a partition of any length, and the coordinator receives the same messages whether or not an ERASE or a REVOKE has committed.
A lease would either end those reads, or block every ERASE while a coordinator is down.

**Test.** `cut_off_coordinator_misses_new_erase_key.py`, and `TransactionTest.coordinatorWithoutPeerAndStoreServesOnlyLastKnownReads`.
