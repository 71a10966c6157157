# An open cursor returned erased rows

**Found by** the project's list of known limits.

**Symptom.** A cursor, or a driver's portal with a fetch size, returned a customer's rows after the ERASE was acknowledged. A cursor `WITH HOLD` could do so for as long as its session lived.

**Cause.** Only the start of a query looked at erasures.

**Fix.** Before each fetch, `CursorErasureCheck` takes the newest snapshot. The fetch fails with 72000 if one of the query's tables, or the table that now has its name, has had an ERASE since.
An open `REPEATABLE READ` transaction is exempt, because its other queries read the same snapshot.

**Rejected, not built.** Filtering the remaining rows: they may be aggregates, or lack the key.

**Cost.** A read barrier for each fetch, not measured. Any ERASE of the table ends the cursor, whatever its key. A coordinator that cannot prove freshness refuses fetches outside `last_known` mode.

**Left.** A result that is sent without a pause between fetches is one query that began before the ERASE, and completes.

**Test.** `ErasedCursorTest`.
