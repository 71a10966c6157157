# A rebuild denied a pinned transaction its table

- **Found by:** an independent model-run check of recorded histories.
- **Symptom:** after a table was dropped and created again with the same grants, a REPEATABLE READ transaction of anyone but a superuser got 42501 for it, which no client retries.
- **Cause:** privileges come from the newest snapshot, which has none for a dropped table.
- **Fix:** `DroppedTableAccess` allows a read if the role could read the table in the pinned snapshot, no commit since has restricted that table or changed the role's memberships, and the role can read the table that now has the name.
  Every other use, and any use under row policies, fails with 40001.
- **Rejected:** 40001 for every use, as for a replaced view, would end each long report that overlaps a rebuild. The privileges of the pinned snapshot and the new table alone would undo a REVOKE before a rebuild that omits a secret column.
- **Failed attempt:** the transaction first held the results of that search. Tasks use the authorizer from other threads, and an idle session retained the transaction through it.
- **Cost:** the first such read of a table visits the commits since the pinned snapshot.
- **Test:** `AccessTest.pinnedTransactionReadsRebuiltTableOnlyWithUnbrokenPrivilege`.
