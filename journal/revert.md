# Undoing one commit

**Problem.** After a wrong nightly MERGE, RESTORE was the only undo. It also undid each later write, and silently brought back the customers that a plain DELETE had removed.

**Options.**

| Option | Verdict |
|---|---|
| A MERGE from `table_changes`, written by the user | It is easy to reinsert a deleted row, and it cannot separate the commits of one version. |
| Restore the commit's files and deletion vectors | Compaction has usually rewritten them, and they may hold erased rows. |
| Join the commit's removed rows, its added rows and the present rows by row id | Chosen. Row ids survive updates and compaction, and the write is an ordinary one, so unique keys, erase guards and views apply. |

**Rule.** REVERT acts only on what the log records. A row counts as updated later if its version differs, even with equal values. Each case that needs a judgment fails with a count and the option that decides it.
A count query runs first, on the write's snapshot, so the error comes before any file is written. That reads the changed rows twice.

**Wrong guess.** "A row that a later commit deleted stays deleted" seemed to follow from row ids. A review showed a commit that replaced a row by DELETE and INSERT: after a later deletion of the new row,
`reinsert` brought the customer back under the old id. Such rows are now matched by the unique key, and a table without one is refused.

**Idle reservations.** A check between the MERGE and its COMMIT lost the reservation after 2.5 s, and then the whole MERGE to one small write. Holding every reservation would let a forgotten session block
writers and erasures. So the hold is a setting, counts the transaction's total idle time, and ends at an hour or with a failure.

**Numbers.** `wharf-bench/scripts/pipelines.sql` with 20 million rows, on a coordinator of 1 GiB and two workers of 2.5 GiB and 8 threads, with a directory store.
The machine was shared, at load averages of 125, 225 and 165, so these single runs show only magnitudes.

| Statement | Seconds |
|---|--:|
| MERGE of 1 million rows from files | 1.9, 1.5, 1.1 |
| Its REVERT | 5.4, 4.6, 3.8 |
| RESTORE to the MERGE's version | 9.0, 2.8, 7.3 |

`RevertTest` compares seeded histories with a model, and `CombinationTest` reverts beside the other features.
