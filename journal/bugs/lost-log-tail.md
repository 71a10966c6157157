# The loss of the last log entries went unnoticed

**Found by:** the project's own records, confirmed by an independent model-run test of the operator's tools.

**Symptom:** The cluster started without acknowledged commits, and `verify` reported no damage. A running committer wrote on after the lost
entry.

**Cause:** Nothing recorded or checked how far the log had reached.

**Fix:** A coordinator keeps its position in its local directory, and checks it at its start. It reads its newest entry again before each
commit and once a second. Each entry names its predecessor's token, so no node follows a log that was rolled back and grew again. `verify`
compares the sequences in object names with the log. A loss that leaves none of this evidence is a store at an earlier time, which nothing
can tell from the present.

**Cost:** One more GET for each log entry, two a second on each coordinator, and an unsynced local write for each entry.

**Test:** `IncompleteLogTest`, `WarehouseIdentityTest` and `lost_log_tail.py`.
