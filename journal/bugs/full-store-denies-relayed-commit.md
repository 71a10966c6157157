# A commit was refused with 53100 although a peer had stored it

- **Found by:** an independent model-run test of the core. The bug came with 53100 for S3, after the second release.
- **Symptom:** S3 stalled for 2 s and was then full. The client was told that nothing was applied, and its retry doubled the row.
- **Cause:** the stall made the committer also send its PUT through a peer, whose reply was lost. `RelayingObjectStore` then threw only the direct call's definite failure.
- **Fix:** the failure is definite only if every route found the store full. Otherwise the outcome is unknown, and the committer resolves it from the log.
- **Cost:** none measured.
- **Test:** `RelayingObjectStoreTest.fullStoreIsNoDefiniteFailureAfterRelayedPutWithUnknownOutcome`.
