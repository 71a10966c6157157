# Time travel returned an erased customer after a rename

**Found by** an independent model-run test of write races.

**Symptom.** After a swap of tables, or a replacement of the key column, a past version showed the customer if the old table or column was renamed and not dropped.

**Cause.** Both checks knew only dropped predecessors.

**Fix.** `ReplacedTableHistory` refuses a version whenever another table has since had its name and an ERASE. It bisects the log by schema version, so
it also finds a table that was renamed to the name and back. `PastRows` applies the tombstones to whichever column had the key's name in that version.

**Failed or rejected attempts.** Storing every name in the batches was rejected: older checkpoints lack them, so the search would still be needed.

**Cost.** The renamed table's versions from before the swap cannot be read after such an ERASE. The bisection loads past snapshots, but only if
both tables were altered or replaced. Not measured.

**Test.** `ReplacedTableHistoryTest`.
