# Nodes took a lost log entry for the end of the log

**Found by:** an independent model-run test of the operator's tools. A model-run design review added the loss of the whole log.

**Symptom:** After the loss of one entry, a restart hid all later commits, and the next write spliced them back in. Without `log/`, the
cluster started empty, and VACUUM deleted the data files.

**Cause:** Only the store commands looked beyond the first absent slot.

**Fix:** `LogContinuity` looks for later slots and checkpoints when a log is opened and when a node takes over as committer, and for any
object of a warehouse before slot 0 is created. A hash chain was rejected, because redaction and expiry rewrite entries.

**Cost:** Two listings at each start and change of committer. Not measured.

**Test:** `IncompleteLogTest`.
