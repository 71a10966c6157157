# VACUUM on a full store

**Problem.** VACUUM wrote a log entry, summaries and a checkpoint before it deleted anything, so it could not free a full store.

| Option | Result |
|---|---|
| Delete before the watermark is logged | Rejected: a running statement could still commit a deleted file, and no reader would know that its version has expired |
| Keep a reserve object, and delete it at 53100 | Rejected: a client that retries its INSERT, or another program, can take the space first. It would work only sometimes |
| Skip the summaries, and delete all garbage but manifests before the checkpoint (chosen) | Replay reads only entries and manifests, so the checkpoint can wait |

VACUUM now needs space for its log entry, and the garbage must make space for the checkpoint. `SurvivingObjectsTest` checks that with space for one object.
With no space at all it still fails with 53100, which `vacuum_needs_free_space.py` records.
