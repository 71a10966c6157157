# A purge affects unrelated statements (partly open)

**Found by** the project's list of known limits.

**Symptom.** A purge removed the statements that changed no live table from `system.commits`. It redacts them in `system.queries`. At its deadline, it can fail other users' older transactions.

**Cause.** `LogHistory` kept only plain changes of other tables, and took a statement's audit records for a change of a purged table. Neither statement texts nor the stored key sets of joins record where their values came from.

**Fix, for `system.commits`.** An exhaustive switch keeps the changes of schemas, views, roles and privileges, which a purge does not redact in the log either. The kept copy has no audit records.

**Later fixes.** The statements of dropped tables stay too, with each change reduced to its table id. And an owner could fail all running writers at once, by lowering the deadline of a day-old ERASE and purging.
Now a writer gives way only an hour after the rewrite, so a purge that is rewritten in the last hour can be that much late.

**Cost.** One more copy of each retained commit record during a purge.

**Not fixed, and no fix was built.** For texts, no record can help: a client can put an erased key into a literal of any statement.
Key sets could record their source tables, which changes their stored names and the watermarks that protect them.
That alone would not spare a transaction. An orphan is known only by its table and start sequence, so the watermark that keeps it from being committed refuses every writer of that table that is as old.

**Test.** `PurgeTest.purgeKeepsRecentCommitsOfDefinitions`, `PurgeDerivedDataTest.purgeKeepsCommitsOfDroppedTablesWithoutTheirValues`, `PurgedHistoryTest` and `purge_removes_unrelated_commits.py`. `purge_fails_unrelated_transaction.py` is expected to fail.
