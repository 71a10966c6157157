# On MinIO, a dead worker's upload landed beside `_SUCCESS`

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** A file with duplicate rows appeared in the staging directory of a finished export.

**Cause.** MinIO ignores `If-Match` for an absent key. [The earlier fix](export-keeps-staged-duplicates.md) relied on the worker to delete such a file.

**Fix.** The rows travel in a multipart upload. Before it sends them, the worker creates an empty object whose name has the upload's id, and checks that the export is open. The coordinator aborts each such upload before `_SUCCESS`.
Listing the uploads instead was rejected, because it needs another permission.

**Cost.** Still five requests for each file. An export needs `s3:AbortMultipartUpload`. A dead worker can still leave an empty object, or an upload without parts.
If the coordinator exits too, the parts of an upload stay until a lifecycle rule removes them.

**Test.** `S3ObjectStoreTest.lastRequestOfDeadWorkerLeavesNoRowsBesideSuccessMarker`, on MinIO.
