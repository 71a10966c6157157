# An export had staged duplicates beside `_SUCCESS`

**Found by.** An independent model-run test of the connectors.

**Symptom.** Readers that do not skip `_` directories counted rows twice: briefly in every export, and permanently after a slow
upload of a canceled attempt.

**Cause.** `_SUCCESS` preceded the cleanup, nothing stopped a late upload, and staged files had the final suffix.

**Fix.** The staging directory and the lock are deleted before `_SUCCESS`. On S3, an attempt creates an empty object, checks that
the export is open, and replaces the object with `If-Match`, which fails after the cleanup. That alone failed on MinIO, which
ignores the condition for an absent key. So the attempt checks again afterward and deletes its file, and staged names have no
suffix. On such a service, an upload that arrives after its worker has died could still leave one file without a suffix, until [a later fix](late-upload-beside-success-marker.md).

**Cost.** Five requests for each staged object instead of one. Speed was not measured.

**Test.** `S3ObjectStoreTest.canceledAttemptLeavesNoFileBesideSuccessMarker`.
