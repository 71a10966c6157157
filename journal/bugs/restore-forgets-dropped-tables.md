# A restore took a dropped table for one without erasures

**Found by** independent model-run tests of the operator's tools and of a week's use with dbt.

**Symptom.** Rows returned with exit code 0 if a domain's member was rebuilt after a row had got an erased key, or if a table got its erase key in a rebuild under another name.
In the other direction, two dbt runs without any ERASE made `restore` refuse, and so would 1,000 rebuilds or a domain's first request.

**Cause.** A drop removed the table's key reassignments, and their absence counted as proof. Successors were sought only for tables that had an erase key. The keys that a rebuild repeats counted as new erasures, and every rebuilt table as a successor of every other.

**Fix.** The snapshot records each table's last erasure and last key reassignment, and a drop adds them to one entry for all dropped tables: `ErasureActivity`. A table under the name of one in the backup continues only that one.
Any other table with later erasures may continue each table that lost its name, which is then refused. A checkpoint without the record counts as having had a reassignment in a dropped table.

**Rejected.** A record for each dropped table grows with every dbt run. Replaying the source's log is exact, but a backup has no log, and a week can have millions of entries.

**Limit.** Rows that are inserted into another table of the backup, and erased only there, are not traced.

**Cost.** One checkpoint entry for each live table with such an event. One key reassignment in any dropped table makes all rebuilt members unproven, if their domain has later erasures.

**Test.** `RestoreAccountingTest`.
