# An open cursor returned erased rows

**Found by** the project's list of known limits.

**Symptom.** A cursor, or a driver's portal with a fetch size, returned a customer's rows after the ERASE was acknowledged. A cursor `WITH HOLD` could do so for as long as its session lived.

**Cause.** Only the start of a query looked at erasures.

**Failed attempt.** Commit bc59dd31 took the newest snapshot before each fetch, and failed the fetch with 72000 if one of the query's tables had had an ERASE since. Its tests passed, but a review of the diff undid it.
Any ERASE, whatever its key, ended every JDBC read with a fetch size outside `REPEATABLE READ`. On a table with steady privacy requests, a long extract would never finish.
Each fetch also needed a read barrier, so it failed on a coordinator that was cut off. An independent model-run test of the erasure fixes found that a dbt rebuild also ended cursors, without any new ERASE. All three break the promise that a cursor streams the snapshot of its `DECLARE`.

**Fix.** Before a fetch, `CursorErasures` compares the tombstone sets of the table, its domain and the table with its name with those that it has applied.
If a result column holds the key of every contributing row (`ResultKeys`), the new tombstones filter the remaining rows, including buffered ones. So an extract that selects the key survives any number of privacy requests.
Otherwise one query looks for an erased key among the rows that the cursor's scans match, in the cursor's own snapshot, and only a match fails the fetch. The tombstones that a rebuild copies match no row there.

**Rejected, not built.** Failing at any match, even with the key: a whole-table extract matches every ERASE. Testing the rows that the ERASE deleted: it misses a row that was updated, deleted or rebuilt in between.
Omitting a row whose nullable side was erased: that would silently lose the other table's row. Adding the key to every plan: a portal's row limit is unknown at its start, so all queries would pay.

**Cost.** A query that is never suspended pays nothing. A fetch from a table with an erase key needs a read barrier, so it fails on a cut-off coordinator. After an ERASE, each remaining row costs one HMAC on the coordinator.
A cursor without the key scans the key column after each ERASE, and fails at a match unless it runs in `REPEATABLE READ`. None of this was measured.

**Left.** A coordinator that has not yet applied the statement that gave a table its erase key takes no barrier. [Four more cases](cursor-misses-erasures.md) and [a regression](flush-after-bind-fails-query.md) were fixed later.

**Test.** `ErasedCursorTest` and `cursor_returns_erased_rows.py`.
