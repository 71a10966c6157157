# A lost race for a key was reported as a duplicate

- **Found by:** an independent model-run test of the core.
- **Symptom:** a MERGE got 23505 instead of 40001, so its retry loop gave up, if an unrelated commit preceded the conflicting one.
- **Cause:** validation reported the first matching check in commit order, and the unrelated commit opened only the check of uniqueness.
- **Fix:** `RowChecker` considers checks of uniqueness last.
- **Cost:** none.
- **Tests:** `MultipleTargetsTest.conflictTakesPrecedenceOverDuplicateKey`.
