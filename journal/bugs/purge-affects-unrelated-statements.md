# A purge affects unrelated statements (partly open)

**Found by** the project's list of known limits.

**Symptom.** A purge removed the statements that changed no live table from `system.commits`. It redacts them in `system.queries`. At its deadline, it can fail other users' older transactions.

**Cause.** `LogHistory` kept only plain changes of other tables, and took a statement's audit records for a change of a purged table. Neither statement texts nor the stored key sets of joins record where their values came from.

**Fix, for `system.commits`.** An exhaustive switch keeps the changes of schemas, views, roles and privileges, which a purge does not redact in the log either. The kept copy has no audit records.

**Cost.** One more copy of each retained commit record during a purge.

**Not fixed, and no fix was built.** For texts, no record can help: a client can put an erased key into a literal of any statement.
Key sets could record their source tables, which changes their stored names and the watermarks that protect them.

**Test.** `PurgeTest.purgeKeepsRecentCommitsOfDefinitions` and `purge_removes_unrelated_commits.py`. The failure of an older transaction has no expected-failure test.
