# A huge join ran although the other input was empty

- **Found by:** a model-run review of the project's recorded limits. An independent model-run test reproduced it.
- **Symptom:** UPDATE, DELETE and MERGE without a matching target row timed out beside a large self-join, as did a query with a skewed key.
- **Cause:** `EmptyInputGuard` skipped statements with a target, and trusted an estimate that assumes uniform keys.
- **Fix:** it may read a copy of the target, and treats every join of a table with itself of 100 million possible pairs as large. Skew between two different tables is still not foreseen.
- **Cost:** such a statement scans the other input once more, and the rows that match its filter are in the read set; not measured.
- **Test:** `LargeStatementTest.skipsHugeJoinBesideEmptyInput`.
