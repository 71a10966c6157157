# An uncommitted widening failed other writers with an internal error

- **Found by:** an independent model-run test of histories.
- **Symptom:** beside an open `ALTER ... TYPE numeric(30, 2)` with a long UPDATE, a DELETE of another row got XX000.
- **Cause:** `ScanRead.mayOverlap` compared the reservation's bounds with bounds of the committed type, which have another representation.
- **Fix:** bounds of different types may overlap, so the rows decide.
- **Failed attempts:** none.
- **Cost:** such a writer reads the rows that it deletes once more.
- **Test:** `WaitingWritersTest.uncommittedWideningFailsNoWriterOfOtherRows`.
