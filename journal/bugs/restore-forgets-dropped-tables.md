# A restore took a dropped table for one without erasures

**Found by** independent model-run tests of the operator's tools and of a week's use with dbt.

**Symptom.** Rows returned with exit code 0 if a domain's member was rebuilt after a row had got an erased key, or if a table got its erase key in a rebuild under another name.
In the other direction, two dbt runs without any ERASE made `restore` refuse, and so would 1,000 rebuilds or a domain's first request.

**Cause.** A drop removed the table's key reassignments, and their absence counted as proof. Successors were sought only for tables that had an erase key. The keys that a rebuild repeats counted as new erasures, and every rebuilt table as a successor of every other.

**Fix.** The snapshot records each table's last erasure and last key reassignment, and a drop adds them to one entry for all dropped tables: `ErasureActivity`. A later ERASE on a new or a dropped table makes every table that lost its name unproven.
One on a table of the backup does so if that has the same secret, or looks like the target of an unfinished rebuild. A checkpoint without the record counts as having had a reassignment in a dropped table.

**Failed attempt.** The first version let a table under the same name vouch for its predecessor. An independent model-run test of it rotated a table, rebuilt the old one under its new name, and got an erased row back.
The same test found the rebuild into a table that the backup already had.

**Rejected.** A record for each dropped table grows with every dbt run. Replaying the source's log is exact, but a backup has no log, and a week can have millions of entries.

**Limit.** Nothing recorded where rows came from. A [lineage](../table-lineage.md) has since replaced these inferences.

**Cost.** One checkpoint entry for each live table with such an event. One key reassignment in any dropped table makes all rebuilt members unproven, if their domain has later erasures.

**Test.** `RestoreAccountingTest`.
