# A fetch returned an erased row beside a rebuild of its table

**Found by** an independent model-run test of the second erasure fixes, and by a reading of [those fixes](cursor-misses-erasures.md).

**Symptom.** A cursor or a suspended portal returned the erased row in each of these cases:

- The rebuild gave the row another key, and that key was erased.
- The row got a new key, that key was erased, and the table was rebuilt.
- The portal's own transaction ran the ERASE on the rebuild, committed or not. That included portals of `RETURNING`.
- The rebuild was dropped after its ERASE.
- The portal's transaction erased from a table that its `RETURNING` write had only read.

**Cause.** The first two fixes tested the cursor's rows against the tombstones of a rebuild. That assumes that each row kept its key, and that the tombstones still exist. Nothing records either.

**Fix.** One rule, in `RebuildErasures`: once a cursor's table is dropped or renamed, a fetch fails with 72000 if an ERASE since the cursor's snapshot concerns the dropped table or a table that may continue it.
Those are the tables that the [lineage](../table-lineage.md) reaches, those with its secret, and those that the open transaction has created, altered or filled. Erasures that a rebuild only takes over keep their old sequence, so a rebuild alone ends no cursor.
A `RETURNING` portal checks all tables that its write scans, and counts any own ERASE once one of them is altered or dropped.

| Option | Result |
|---|---|
| Fail after any ERASE | [Tried earlier](cursor-returns-erased-rows.md). It ended every long read |
| Fail after a rebuild and any ERASE in the warehouse, as past versions do | Not built. With steady requests, a rebuild of any dimension would end the extracts that join it |
| Log for each copy whether it kept the key | Not built. It proves nothing for a dbt model, which is rebuilt from other tables than its previous version |
| Compare the rows that the ERASE deleted with the cursor's | Not built. The dropped table's history ends at its drop |
| Collect a write's tables from its logical plan | Failed. That missed a subquery in `RETURNING` |

**Cost.** A cursor that is open across both a rebuild of its table and an ERASE now fails, where it used to omit the rows by their key. Two tests that expected the omission now expect 72000.
After the rebuild, each fetch reads the lineage and the list of tables. That was not measured.

**Test.** `ErasedCursorTest.failsFetchAfterErasureBesideRebuild`, the `returningPortalFails...` tests of `ExtendedProtocolTest`, `cursor_misses_erasure_in_rebuild.py` and `cursor_misses_erasures_beside_rebuild.py`.
