# After an upgrade, maintenance lost the recovered former names

**Found by** an independent model-run test of the fix to [unknown former names](former-names-get-lost.md).

**Symptom.** A table was rebuilt under an earlier release. After the upgrade, a collection or a purge, and a restart, an ERASE on it became `purged`, and RESTORE of its predecessor returned the customer.

**Cause.** The recovered names were only in memory. A collection expired the entries that they came from, and both it and a redaction stored checkpoints of the present version without them.
The recovery also failed as a whole if the earlier release had collected after its last checkpoint.

**Fix.** A node that has recovered names writes a checkpoint of the tail before its first collection or redaction, so the newest checkpoint always has them or can derive them. The recovery starts after the last stub,
and a node takes a checkpoint that appeared meanwhile instead.

**Rejected, not built.** Writing at the start, because backups and `wharf verify` open the log too.

**Cost.** One more checkpoint for each coordinator that maintains the warehouse after an upgrade.

**Test.** `FormerNamesUpgradeTest`. A recovery that overlaps another node's collection has none.
