# A cursor skipped the rows of a failed FETCH

- **Found by:** an independent model-run test of the clients and connectors.
- **Symptom:** a FETCH hit its `statement_timeout` while the client read slowly. The next one, with `WITH HOLD` or after `ROLLBACK TO`, succeeded, and about 5,000 of 30,000 rows were never returned.
- **Cause:** the cursor failed only on errors of its query. An error while encoding or sending rows came after it had moved past them.
- **Fix:** `PortalCursor` reports any error to its result, and a FETCH then closes its cursor. The portal itself also refuses another Execute, since it too can outlive a rollback to a savepoint.
- **Rejected:** failing the cursor whenever a FETCH is closed before its end. A driver that limits Execute to the rows that it expects does that without any error.
- **Cost:** none.
- **Test:** `SessionTest.cursorFailsAfterFetchThatCouldNotSendItsRows`, which uses an encoding error instead of a timeout.
