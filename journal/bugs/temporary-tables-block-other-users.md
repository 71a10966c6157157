# One user's temporary tables blocked those of all others

**Found by** the review of the fix of [dropped tables filling the heap](dropped-tables-fill-the-heap.md). A regression of that fix.

**Symptom.** After one user had dropped a few hundred thousand temporary tables within the retained history, `CREATE TEMP TABLE` failed with 54000 for every user.

**Cause.** The log records no owner of a temporary table, so `DroppedTableLimit` counted all as one owner's. Also, an owner who dropped many live tables at once could
pass the whole limit, since only creations are refused. That refused every new table.

**Fix.** No user's dropped tables use up the part of the limit that is left to the others. A temporary schema's name ends with a digest of the session's user, and its dropped tables count for that digest.
What the largest owner holds beyond three quarters of the limit does not count against the others.

**Rejected.** Recording an owner would prevent `DROP ROLE`. Expiring dropped temporary tables early frees little, since each would then need a watermark of its own.

**Cost.** The user who reaches the limit is still refused until the history expires or `VACUUM RETAIN` runs. Dropped tables can exceed their share by one owner's live tables.

**Test.** `CatalogLimitsTest` and `temporary_tables_block_other_users.py`.
