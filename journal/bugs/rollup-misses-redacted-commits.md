# Cached totals missed commits after a partition

**Found by:** an independent model-run check of clients' histories under faults.

**Symptom:** A coordinator that was cut off during a purge answered a cached aggregate without acknowledged rows.

**Cause:** The purge clears the partition values of ended files in the log. `ChangeLog` recorded their changes under a partition without
values, so the real partitions looked current.

**Fix:** `ChangeLog` closes a table at a write with a redacted file, and does not track it while it has one. Conflict checks, which also
replay entries, take an absent value for unknown (`BoundsSource`).

**Cost:** That coordinator recomputes the rollups of the table. Not measured.

**Test:** `ChangeLogTest.stopsTrackingTableWhileItHasRedactedFile`.
