# A stub hid a rollback of the store

**Found by:** a model-run test of the checks of the log's tail.

**Symptom:** A node that was away while the store went back and VACUUM ran kept its caches. It returned a deleted row and omitted a live
one.

**Cause:** A stub had no token, so it passed for any entry.

**Fix:** A stub keeps both tokens of its entry. Discarding caches at each stub was rejected, because a coordinator also holds open
transactions of the lost history.

**Cost:** A collection reads each entry that it expires.

**Test:** `IncompleteLogTest.expiryDoesNotHideRollback`.
