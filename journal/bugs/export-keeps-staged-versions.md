# An export left a hidden copy in a versioned bucket

- **Found by:** an independent model-run test.
- **Symptom:** after a directory export, the bucket held all rows once more, as noncurrent versions of the staged objects. A failed export also kept its published files that way.
- **Cause:** the export deleted those objects by name.
- **Fix:** it also deletes their versions. Without the permissions for that, it logs a warning and succeeds, as before.
- **Failed attempts:** none.
- **Cost:** one request for the bucket's versioning, and in a versioned bucket a listing and one request for each file.
- **Test:** `S3ObjectStoreTest.exportLeavesNoNoncurrentVersionOfItsRows`.
