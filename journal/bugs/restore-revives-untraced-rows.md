# A restore revived customers whom a client, a join or a DELETE had moved

**Found by** independent model-run tests of the [column lineage](../column-lineage.md). The DELETE was a documented limit.

**Symptom.** Rows went from `orders` to `sales`, which erased them. `restore --erasures-from` brought them back in `orders` and exited with 0, in four cases: a client transformed the key before a DROP,
a client moved the rows before a rebuild, a join found the key by another column before a rebuild, or a DELETE removed them.

A later test found two more. One column that was only compared with the key turned off the test of the column with the key's name, which was a regression.
And a dropped table's row returned under its former key if an UPDATE or a join had changed that before it reached an erase key.
That test also revived a customer in `orders_old`, from a backup between a swap and the DROP, because no rename before the backup was followed.

**Cause.** The restore accepted a table if it found no erased key in the columns that it could connect with `sales`. It tested no table that had kept its id.

**Fix.** It [refuses the values that the source has lost](../restore-lost-rows.md), whatever the key, and tests the copied columns of tables that kept their ids.
The search for erased tables follows renames of any age, and a copy without recorded columns counts as untraced. In a model, only a column that has filled the key now turns off the test of the namesake.

**Failed attempts.** See [the earlier ones](restore-misses-renamed-key.md). A further independent test broke the first version of this fix, and all of these were corrected:

- It refused a model after one write-back to its source, and a member beside another with erasures of its own from before the backup. Both were regressions.
- It took a rotated or recreated table for a model, because copies from before the backup counted as its rebuild.
- It trusted a lookup table that the backup's table had filled only in part.
- In a table that kept its id, it missed dropped columns, a column that one other write had computed, a dropped archive, and renames before the backup.
- It gave no warning for a refreshed stored view, which is now reported like a model.

**Cost.** More refusals. Nine test cases required the acceptance of a table that had lost values beside such an erasure, which is this bug.
Six of them now require the refusal, and the same rows with `--allow-unproven-erasures`. In the other three, the rebuild now keeps its values or is that of a model.

**Left.** Untraced rows that a DELETE or a model's run removed. [No fix exists](../restore-lost-rows.md#why-the-rest-has-no-fix).
A stored view also keeps the rows that a later REFRESH removed, until its next one. The restore only warns of it, and `restore_keeps_erased_rows_in_stored_view.py` is expected to fail.

**Test.** `RestoreLostRowsTest`, `restore_misses_key_found_by_join.py` and `restore_misses_rows_that_client_moved.py`. `SequenceTest`'s generator of backups now also lets a client archive rows.
