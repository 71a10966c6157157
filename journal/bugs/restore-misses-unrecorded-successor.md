# A restore revives a customer whose table has an unrecorded successor (open)

**Found by** a review of the fixes for [reloaded tables](restore-misses-reloaded-table.md) and [moved key columns](restore-uses-former-key-column.md).

**Symptom.** `restore --erasures-from` succeeds, and the restored table has a customer who was erased from its replacement.

**Cause.** The [lineage](../table-lineage.md) records a load from outside only for a table's first rows, and not the key column of a dropped member.

**Attempts.** Those two fixes cover the commoner cases and leave these. No further fix was built, for lack of time.

**Left to try.** Record every load from outside, and the key column with a dropped table's membership.

**Test.** `restore_misses_unrecorded_successor.py` is expected to fail.
