# After a restart on a full store, VACUUM failed for good

**Found by** an independent model-run test on a full tmpfs.

**Symptom.** Every VACUUM failed with 53100, although the [reserve](../vacuum-on-a-full-store.md) was unused.

**Cause.** A new coordinator must log its admission before it commits, and that entry could not use the reserve.

**Fix.** VACUUM logs a missing admission under its own tag. Letting each start use the reserve was rejected, because a few restarts would exhaust it.

**Cost.** Up to two of the 16 reserve files. `system.commits` shows those entries as `VACUUM`.

**Test.** `vacuum_fails_after_restart_on_full_store.py`.
