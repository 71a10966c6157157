# VACUUM left a full store full

- **Found by:** an independent model-run test on a small file system.
- **Symptom:** VACUUM failed with 58030 and deleted nothing if its checkpoint had a new part. It also freed nothing if small writes had filled the disk with log entries.
- **Cause:** `CheckpointParts` reported a full disk as its `IOException`, so the collector did not delete the garbage first. And entries expire only after a checkpoint, for which no deletion had made space.
- **Fix:** 53100 stays 53100. If the checkpoint still does not fit, the collector releases half of the [reserve](../vacuum-on-a-full-store.md), expires the entries up to the newest existing checkpoint, and tries again.
- **Rejected:** releasing the whole reserve. Another writer may take that space, and the next VACUUM could then log nothing.
- **Cost:** none while there is space. VACUUM still fails if the checkpoint exceeds what these steps free, or if other writers take the space first.
- **Test:** `FullStoreTest.vacuumMakesSpaceForItsCheckpoint`. Both cases were also run on a full tmpfs.
