# An open cursor returns erased rows (open)

**Found by** the project's list of known limits.

**Symptom.** A cursor, or a driver's portal with a fetch size, returns a customer's rows after the ERASE was acknowledged. A cursor `WITH HOLD` can do so for as long as its session lives.

**Cause.** Only the start of a query looks at erasures.

**Failed attempt.** Commit bc59dd31 took the newest snapshot before each fetch, and failed the fetch with 72000 if one of the query's tables had had an ERASE since. Its tests passed, but a review of the diff undid it.
Any ERASE, whatever its key, ended every JDBC read with a fetch size outside `REPEATABLE READ`. On a table with steady privacy requests, a long extract would never finish.
Each fetch also needed a read barrier, so it failed on a coordinator that was cut off. An independent model-run test of the erasure fixes found that a dbt rebuild also ended cursors, without any new ERASE. All three break the promise that a cursor streams the snapshot of its `DECLARE`.

**Rejected, not built.** Filtering the remaining rows: they may be aggregates, or lack the key.

**Left to try.** Fail the fetch only if the ERASE removed a row that the query's scans can match.

**Test.** `cursor_returns_erased_rows.py` is expected to fail.
