# VACUUM on a full store

**Problem.** VACUUM wrote a log entry, summaries and a checkpoint before it deleted anything, so it could not free a full store.

| Option | Result |
|---|---|
| Delete before the watermark is logged | Rejected: a running statement could still commit a deleted file, and no reader would know that its version has expired |
| Keep a reserve object, and delete it at 53100 | Rejected: a client that retries its INSERT, or another program, can take the space first. It would work only sometimes |
| Skip the summaries, and delete all garbage but manifests before the checkpoint (chosen) | Replay reads only entries and manifests, so the checkpoint can wait |
| Overwrite a reserve file, and link it as the log entry (chosen later) | Its space is never free, so no other writer can take it |
| Put the audit record into the watermark's commit | Not built: it saves one of two entries, and a VACUUM can take any number of commits |

The garbage must make space for the checkpoint, which `SurvivingObjectsTest` checks with space for one object.

A directory store keeps 16 `ReserveFiles` of 64 KiB. Only an entry with a commit of VACUUM may use one, which includes its audit record. The hourly collection has another tag, or a night on a full disk would use them up.
A node's start and each collection refill them. That costs 1 MiB for each store.

S3 has no way to turn reserved space into an object, so VACUUM still needs free space there, and `vacuum_fails_on_full_s3_store.py` is expected to fail. So it may on a file system that copies on write, which was not tested.
The tests refuse the creation of files, and no real disk was filled.
