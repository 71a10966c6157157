# Cursors and portals missed four kinds of erasure

**Found by** an independent model-run test of the erasure fixes.

**Symptom.** In each case below, a fetch returned an erased row despite [the first fix](cursor-returns-erased-rows.md).

| Case | Cause | Fix |
|---|---|---|
| The row got its key after `DECLARE` | Only the key in the cursor's snapshot was tested | If keys were reassigned, one query joins the scanned rows by row id with those that got a newly erased key. A match fails the fetch with 72000 |
| The rebuild had another name | A rebuild was found only by name | Once the table is dropped, the tables that the [lineage](../table-lineage.md) reaches count if they share its secret. If its name is unused, a column with their key's name suffices |
| The cursor's own transaction ran the ERASE | Only committed snapshots were read | The transaction's new tombstone files fill a second filter, which a rollback clears |
| `RETURNING` with a fetch size | Only queries were checked | After any later ERASE, the fetch validates the transaction, which conflicts with an erasure of its rows. Its own ERASE on the written table gives 72000 |

**Rejected, not built.** Failing at any reassignment, or at any ERASE of the cursor's transaction. The first would end extracts beside a CDC stream, and the second a loop that erases each fetched key.

**Cost.** A later fetch from `RETURNING` takes a read barrier, and can report an unrelated conflict that its COMMIT would have reported. Each fetch reads the list of its transaction's changes.
After a reassignment, each fetch that follows an ERASE scans the row ids and keys of the cursor's table. None of this was measured.

**Left.** The cases beside a rebuild, which [one rule](cursor-misses-erasures-beside-rebuild.md) closed later. It replaced the second fix above.

**Test.** `ErasedCursorTest` and `ExtendedProtocolTest.returningPortalFailsAfterErasureOfItsRows`.
