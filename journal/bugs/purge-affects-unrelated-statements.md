# A purge affects unrelated statements (open)

**Found by** the project's list of known limits.

**Symptom.** A purge removes the statements that changed no live table from `system.commits`, and redacts them in `system.queries`. At its deadline, it can fail other users' older transactions.

**Cause.** Neither such statements nor the stored key sets of joins record where their values came from.

**Not fixed, and no fix was built.** For texts, recording the source tables is not enough: a client can put an erased key into a literal of any statement.
Key sets could record their source tables, which changes their stored names and the watermarks that protect them.

**Test.** `purge_removes_unrelated_commits.py`, which is expected to fail. The failure of an older transaction has no such test.
