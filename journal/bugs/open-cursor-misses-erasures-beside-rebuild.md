# A fetch returns an erased row beside a rebuild of its table

**Found by** an independent model-run test of the second erasure fixes. It showed four gaps of [the cursor fixes](cursor-misses-erasures.md), of which three are open.

**Symptom.** In each case, a suspended portal returned the erased row.

| Case | Cause | State |
|---|---|---|
| The portal's transaction rebuilds the table, and then erases the key | `applyUncommittedErasures` knows only the tombstone sets of the cursor's version of the table | Open |
| Another session rebuilds the table, and the portal's transaction erases the key | The same | Open |
| The row gets a new key, that key is erased, and the table is rebuilt | `checkReassignedRows` returns if the table was dropped | Open |
| The portal's transaction erases from a table that its `RETURNING` write has only read | `ReturningErasures` tested only the written tables | Fixed |

**Fix of the last case.** The check covers all tables that the write scans. After a writing WITH, whose parts' plans are not kept, any ERASE of the transaction counts. No fix of the other cases was attempted.

**Failed attempt.** Collecting the scans of the logical plans. That missed a subquery in `RETURNING`.

**Cost.** Such a fetch fails with 72000 even if none of its remaining rows was erased.

**Test.** `ExtendedProtocolTest.returningPortalFailsAfterOwnErasureOfItsSource`. `cursor_misses_erasures_beside_rebuild.py` is expected to fail in the three open cases.
