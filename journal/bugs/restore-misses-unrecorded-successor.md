# A restore revived a customer whose table had an unrecorded successor

**Found by** a review of the fixes for [reloaded tables](restore-misses-reloaded-table.md) and [moved key columns](restore-uses-former-key-column.md).

**Symptom.** `restore --erasures-from` succeeded, and the restored table had a customer who was erased from its replacement.

**Cause.** The [lineage](../table-lineage.md) recorded a load from outside only for a table's first rows, and only if the transaction had no copy. It did not record the key column of a dropped member.

**Fix.** Every write of rows is a load, unless its writer declares that its keys came from scans (`ExternalValues`). So ADD FILES, and any later kind of write, count without a declaration, and so do older log entries.
A dropped member's event names its key column. The restore refuses if that is neither the backup's key nor that of a live successor, or is unknown.

A second review found two more revivals: a member whose rows a client had reloaded into a new member with another key column, and a reload into a table of the backup.
Both are now refused if the target has all column names of the lost table, and has erased a key that the restore would keep.

**Rejected, not built.** A change that declares a load: its absence in older entries would prove nothing. Counting every plan with `VALUES`: a dbt model that joins a list of codes would count as a reload.
Matching only the key's name in a table of the backup: `customers.id` would match `orders.id`, so nearly every dropped table would be refused beside a CDC stream.

**Cost.** One small change in each write to a table that has never had a load, and one update of the lineage for each other write. Not measured.
A member whose key column was renamed, and which was then dropped without a successor, is now refused after a later erasure.

Both checks matched columns by name, which [a later fix](restore-misses-renamed-key.md) replaced.

**Test.** `RestoreLineageTest` and `restore_misses_unrecorded_successor.py`.
