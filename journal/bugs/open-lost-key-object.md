# A lost object of idempotency keys fails new keys too

**Found by** the review of the guarantees. **Not fixed**, and no fix was attempted. It takes the loss or damage of a stored object, and applies no write twice.

**Symptom.** Every keyed write fails with 58030 or XX001 if the object may hold its key, until the object is copied back from a backup or its keys expire.

**Cause.** A key counts as new only if an intact filter of every run says so. Accepting it without that could apply a retry twice.

**A fix** needs a second copy. The log is none, because `VACUUM RETAIN` removes entries before their keys expire. Storing each part twice would change the format, garbage collection and backups.

**Test.** `lost_key_object_fails_new_keys.py`, which is expected to fail.
