# The combination test

## The ten old bugs

These were chosen, and this list was committed, before the generator was written. The criteria were a wrong answer or wrong
rows through SQL on a healthy cluster, a fix that can be undone by itself, and a spread over the engine. Their journal entries had been read.

1. [GROUP BY merges groups](bugs/group-by-merges-groups.md)
2. [Bucket pruning hashes the wrong type](bugs/bucket-pruning-key-type.md)
3. [`timestamptz[]` elements equal nothing](bugs/timestamptz-array-equality.md)
4. [`table_changes` invents inserts](bugs/table-changes-row-id-pruning.md)
5. [`max_by` beside a split distinct count](bugs/distinct-split-bytea.md)
6. [`table_changes` across a rebuild](bugs/changes-across-rebuild.md)
7. [RESTORE forgets adopted files](bugs/replaced-table-forgets-adoptions.md)
8. [A pinned snapshot moves](bugs/pinned-snapshot-moves.md)
9. [A renamed column is NULL in added files](bugs/renamed-column-in-added-files.md)
10. [RESTORE revives a row that its transaction erased](bugs/history-misses-erased-key.md), case 2

## Results

Each fix was undone by one edit of the present code, and seeds 1001 to 1060 ran until the bug showed. A number is the count of seeds.

| Bug | First generator | Second | Third |
|---|---|---|---|
| 1 | Missed | Missed | Not run |
| 2 | Missed | Missed | 8 |
| 3 | Missed | 6 | Not run |
| 4 | Missed | Missed | 6 |
| 5 | Missed | 31, as XX000 | Not run |
| 6 | 7 | 14 | Not run |
| 7 | Missed | 20 | Not run |
| 8 | Missed | Missed | Missed |
| 9 | Missed | Missed | 1, as 23502 |
| 10 | Missed | 17 | Not run |

**Only one of ten was found at first, and that is the unbiased figure.** The guess that independent operations would meet often enough was wrong.
The extensions were written with the misses in mind. The second generator added three column types, favored columns and tables, functions that only Wharf has,
repeated loads and `RowHistory`. The third added `PrunedJoin`, `ReviewedMerge`, a rename before an adoption, and races of first writes, which are closer to the bugs' own sequences.
In the second run, bug 7 was undone in the new file ledger, and showed as missing rows. Why 1 and 8 were missed is unknown.

## Design

The model is PostgreSQL with a few procedures, so its state follows savepoints without further code, and steps can be removed from a script.
The thresholds of `FastPath` belong to the process: a session setting would have had to reach every task, writer and background job. Their cost was not measured.

## Finds

- [A filter on `jsonb` failed on a bundle](bugs/null-entry-in-bundle-dictionary.md).
- A swap after an ERASE failed with XX000 if the new table had no erase key.
- Open: in seeds 1014, 1046 and 1055, a keyed retry reports another row count than the model stored. It is not known whether the model or Wharf is wrong.
