# The gap check missed long gaps

**Found by:** a model-run review of the first gap check.

**Symptom:** A coordinator opened a log with over 10,000 missing entries and no later checkpoint, without the entries after the gap.

**Cause:** The check listed only two blocks of slots, but checkpoints of a large warehouse are further apart.

**Fix:** `ObjectStore.listAfter` lists all later slots and checkpoints.

**Cost:** None: two listings, which are normally empty, replace three.

**Test:** `IncompleteLogTest.refusesToOpenLogWithLongGap`.
