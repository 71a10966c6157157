# No node started on a full store

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** A restart on a full disk ended all reads.

**Cause:** The start-up check of put-if-absent writes an object.

**Fix:** A directory store skips that check when it is full, since a local file system always refuses a second link. VACUUM still needs
space for its log entry and a checkpoint, because it may delete nothing before its watermark is durable.

**Rejected, not built:** A reserve file that VACUUM deletes first. Any other writer could take the freed space, and a checkpoint has no fixed size.

**Test:** `FullStoreTest`. [Reserve files](../vacuum-on-a-full-store.md) later gave VACUUM its space.
