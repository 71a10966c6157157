# `cluster stop` waited for a rolling restart

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** `stop` and `status` hung without output for up to the drain timeout of each node.

**Cause:** Every subcommand held the directory's lock from start to end.

**Fix:** `status` takes no lock. `stop` first takes a second one, which `start` and `restart` poll, and then give up. Killing the holder was
rejected, because it may be between starting a node and writing its pid.

**Test:** `ClusterStopTest`.
