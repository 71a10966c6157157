# The combination test

## The ten old bugs

These were chosen, and this list was committed, before the generator was written. The criteria were a wrong answer or wrong
rows through SQL on a healthy cluster, a fix that can be undone by itself, and a spread over the engine. Their journal entries had been read.

1. [GROUP BY merges groups](bug-group-by-merges-groups.md)
2. [Bucket pruning hashes the wrong type](bug-bucket-pruning-key-type.md)
3. [`timestamptz[]` elements equal nothing](bug-timestamptz-array-equality.md)
4. [`table_changes` invents inserts](bug-table-changes-row-id-pruning.md)
5. [`max_by` beside a split distinct count](bug-distinct-split-bytea.md)
6. [`table_changes` across a rebuild](bug-changes-across-rebuild.md)
7. [RESTORE forgets adopted files](bug-replaced-table-forgets-adoptions.md)
8. [A pinned snapshot moves](bug-pinned-snapshot-moves.md)
9. [A renamed column is NULL in added files](bug-renamed-column-in-added-files.md)
10. [RESTORE revives a row that its transaction erased](bug-history-misses-erased-key.md), case 2
