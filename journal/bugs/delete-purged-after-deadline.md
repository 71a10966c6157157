# Deleted rows left their files only after the deadline

- **Found by:** an independent model-run comparison of the manual's promises.
- **Symptom:** the manual promises the removal within `purge_deadline_days`, but the rewrite began when that time had passed.
- **Cause:** `TableState.listFilesToPurge` left no time for the rewrite.
- **Fix:** it begins 6 hours earlier.
- **Failed attempts:** none.
- **Cost:** with a deadline of one day, a file with steady deletes is rewritten every 18 hours instead of 24.
- **Test:** `listsFileForPurgeFromItsFirstDelete` in `wharf-table`.
