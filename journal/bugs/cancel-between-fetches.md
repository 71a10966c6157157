# A cancel request between two fetches ended a portal

- **Found by:** the [specification review](../specification-review.md), and again an independent model-run test of clients.
- **Symptom:** a late cancel request made pgjdbc's next fetch fail with 57014. PostgreSQL ignores one while the session is idle.
- **Cause:** a suspended portal's cancellation stayed the session's current one. Only SQL cursors detached theirs.
- **Fix:** every suspended result detaches it.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `SessionTest.cancelRequestBetweenFetchesSparesThePortal`.
