# A stalled backup put purged rows into a newer one

- **Found by:** a model's reading of the code, after the same race in `restore`.
- **Symptom:** an update that stalled across a purge and a newer update then wrote its old files, checkpoint parts and snapshot. They stayed beside the newer snapshot until the next update.
  A stalled first run could also replace a complete backup without `--update`, or delete a node's registration that the newer run had copied. No run deleted a table object that a newer one needed.
- **Cause:** a run deleted only what the target had at its start, and checked the target's snapshot only then.
- **Fix:** each run, shard or failed run ends by sweeping for the target's newest snapshot (`BackupSweeper`). It deletes what it has written itself, and other runs' objects below the source's watermarks. A run that finds a newer snapshot writes none.
- **Rejected:** repeating the run until the target has no foreign object. Two runs could repeat each other for ever, and a stalled run would replace a finished backup by a later version.
- **Cost:** a second listing of the target. A run that is killed between a late write and its sweep still leaves that object until the next update, because a store cannot make one object's write depend on another.
- **Test:** `BackupTest.stalledUpdateLeavesNoPurgedObjectBesideNewerOne`.
