# A restore missed key assignments of the first release

**Found by** an independent model-run test of the operator's tools.

**Symptom.** This release's `backup` copied a running cluster of the first release, which then gave a row a key that was later erased. `restore --erasures-from` returned that row.

**Cause.** The backup's format decided whether later log entries mark key assignments, although their writer does.

**Fix.** `backup` records that its log entry has format 1 (`follows_format_one`). `restore` also tests the source's next entry, for backups without that field.

**Rejected.** Testing only the source's entry: a purge or an expiry rewrites it in the present format.

**Cost.** Such a backup needs the source's history since, as one in format 1 does, so a purge makes its restore unproven even if no key was assigned. That includes a backup of the stopped store: nothing shows that the first release did not run again. The upgrade steps advise a new backup. If the second release's `backup` copied a first-release cluster and the next entry has been rewritten, nothing shows the format.

**Test.** `LaterErasuresTest.readsKeyAssignmentsThatFirstReleaseMadeAfterNewerBackup`.
