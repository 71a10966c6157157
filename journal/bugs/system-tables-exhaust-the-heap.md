# Queries of system tables exhausted the heap

**Found by** the tests of limits, with `system_files_crashes_coordinator.py` and `privilege_lookup_crashes_coordinator.py`.

**Symptom.** Eight concurrent queries of `system.files` over 120,000 files ended a coordinator of 512 MiB. So did one `has_table_privilege` at 256 MiB, after a GRANT on 500 tables to 400 users.

**Cause.** `SystemTable.open` boxed every value of every row, and then built all batches, outside any pool. The function also joined all privileges to all memberships by a nested loop.

**Fix.** A scan builds one batch at a time. The tables of files, columns, privileges, memberships and residual copies also stream their objects, and an access list is formatted only for its row. The function uses a hash join.

**Cost.** One thread reads a system table. A scan still lists all relations, and one table's files, at a few hundred bytes and one reference each.

**Test.** `SystemTableTest`, and both scripts.
