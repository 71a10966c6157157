# The MERGE guide and a repair step searched a list that forgets

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** after a restart or a purge, `system.commits` no longer had the MERGE, so the guide's review and undo found no version.
- **Cause:** that table lists only recent commits.
- **Fix:** the guide asks `RESOLVE IDEMPOTENCY KEY`, and the repair step looks at the rows.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `GuidesTest` runs the guide's statements.
