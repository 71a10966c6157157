# Restoring rows that may have been erased under another key

## Problem

The [column lineage](column-lineage.md) tests a backup's columns against other tables' tombstones. That needs the erased key to be in one of those columns, and a record of which.
A client that moves rows, or a join that finds their key by another value, gives neither. So `restore --erasures-from` [revived customers](bugs/restore-revives-untraced-rows.md).

## Options

| Option | Assessment |
|---|---|
| Test every column of every rebuilt table | Misses a transformed key, and refuses a nightly aggregate that loses a small integer. Not built |
| After any erasure, refuse every table without an erase key that the source no longer has | Needs no inference, but refuses every week of dbt runs. Not built |
| Restore such tables empty, or without the rows that the source lacks | Every restore after an ordinary week would succeed with incomplete models. A model whose landing table was emptied could not be recomputed. Not built |
| Refuse such a table if it has values that the source has lost, unless it is recomputed from other tables | Chosen |

## Decision

**Beside an erasure whose keys cannot be traced, a dropped or rebuilt table is restored only if the source still has all its values.** No guess about the key is needed: what is still live cannot be revived.

- An erasure is traced if its table has had no load since the backup, every recorded source of its key leads back to the backup's table through no other table of the backup, and no other column or literal was compared with it. The existing test is then exact.
- Renames before the backup are followed too, because a copy is recorded under the names of its time.
- A member's own domain does not count, because its owner has declared the key.
- A model is a table whose rebuilds read other tables, and not the table itself. A value that was written back to another table of the backup does not count, [if that table had rows and still exists](bugs/restore-takes-staged-rebuild-for-model.md). A table that a client filled under its own name is none, unless a rebuild had already taken that name. Models keep the column tests, and get a warning after any erasure.
- Dates and timestamps are not compared, since a calendar or a time of loading changes them in each run.
- A table that kept its id now gets the exact column test too, which finds rows that a DELETE moved to an archive.

## Why the rest has no fix

Take two histories after one backup. In the first, a client reads a row of `orders` and inserts it into `sales` under key 1002. A DELETE or the model's next run removes it from `orders`, and `sales` erases 1002.
In the second, 1002 is an unrelated customer from a stream of changes, and the row merely expires. The statements, the log and the files are equal.
A restore must therefore treat both alike. If it keeps the row, it revives a customer in the first. If it omits the row, it loses data in the second. If it refuses, it refuses every ordinary week.
Only the user can tell them apart, by giving both tables the same key in one erase domain. `restore_misses_untraced_rows_of_live_table.py` is expected to fail.

## Costs

- Once a table has had a load, all its writes count as loads. So in practice any dropped table with rows needs `--allow-unproven-erasures` after an erasure outside its domain. That includes [a merged staging table](bugs/restore-refuses-staging-table.md), if its target has ever had a load.
- Tables that [shared a temporary name](bugs/restore-refuses-shared-rebuild-name.md) count as copied to each other.
- A seed or [a generated table](bugs/restore-refuses-model-without-source.md) that was rebuilt without some of its values is refused likewise, unless it is a dbt model.
- The comparison reads each column of a rebuilt table in both stores, and refuses one with over 256 MiB of distinct values. It compares columns, not rows, so it misses a lost row whose values all occur in other rows. Its time was not measured.
