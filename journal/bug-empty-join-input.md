# A huge join ran although the other input was empty

- **Found by:** a model-run review of the project's recorded limits. An independent model-run test reproduced it.
- **Symptom:** UPDATE, DELETE and MERGE without a matching target row timed out beside a large self-join, as did a query with a skewed key.
- **Cause:** `EmptyInputGuard` skipped statements with a target, and trusted an estimate that assumes uniform keys.
- **Fix:** none; the bug is open.
- **Failed attempt:** the guard read a copy of the target, and treated every large join of a table with itself as huge. The copy has no key set, so all rows that match its filter were in the read set, and writers of other rows caused 40001. An independent model-run test of the fix found that. It was undone for queries too, since a serializable transaction validates their reads.
- **Cost:** none.
- **Test:** `write_joins_beside_empty_target.py` and `skewed_join_beside_empty_input.py` are expected to fail. `self_join_source_false_conflict.py` shows the failed attempt.
