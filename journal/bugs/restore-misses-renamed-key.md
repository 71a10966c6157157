# A restore revived a customer whose key had reached a column of another name

**Found by** a review of the fix for [unrecorded successors](restore-misses-unrecorded-successor.md).

**Symptom.** A statement or a client moved `orders.customer_id` into the erase key of `sales`, which had another name. After the drop of `orders` and an ERASE on `sales`, `restore --erasures-from` succeeded with the customer.

**Cause.** Five checks looked for the key in the backup's column of the same name.

**Fix.** They use the [column lineage](../column-lineage.md), and test every column where a client may have carried the rows.

**Failed attempts.** The first version ignored a table's live rows in the test of a reload, and so would have refused a mere rename beside a stream of changes.

**Cost.** More needless refusals of dropped tables: see that entry.
Two older test cases changed. One required the acceptance of a dropped table with an erased key beside a client's load, which is this bug. The other required a refusal although the rebuild still had the customer, and now deletes that row first.

**Left then, and [fixed since](restore-revives-untraced-rows.md) except in models.** A client can transform a key, or take rows from a table that is then rebuilt. Either leaves the log of an unrelated INSERT.
Covering the first means refusing every dropped table. Covering the second means testing every column of every rebuilt table, and a nightly aggregate loses small integers all the time. `restore_misses_rows_that_client_moved.py` showed both.
A third case was `restore_misses_key_found_by_join.py`, where a statement archives a rebuilt table's rows under a key that it finds by another column. Its log equals that of the join with `promotions`, [which should be accepted](restore-refuses-unrelated-id-column.md).
The matching by name refused it if the table had a column with the key's name, so deleting that was a regression, which a second independent test found. It remains as a last test where the lineage gives no column. An exception for a column that was only compared let a third test revive a customer again, so it was removed.

**Test.** `RestoreColumnLineageTest`, `restore_matches_columns_by_name.py`, and `SequenceTest`'s generator of backups, which found a revival in 10 of 300 seeds without the fix.
