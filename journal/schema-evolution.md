# Schema changes without rewriting files

**Problem.** Widening a column, adding one with a default or changing the partitioning needed a copy of the table.

## Decimals beyond 18 digits

All other promotions keep the in-memory representation. This one changes it from 64 to 128 bits, which reaches statistics, cached columns and index keys.
Only the last option was built.

| Option | Outcome |
|---|---|
| Refuse it | It is the promotion that users of `numeric(12,2)` ask for. |
| A new field id that falls back to the old one | Iceberg readers would see NULL in old files. |
| New file ids with converted descriptors at the ALTER | All caches of the table turn cold, spanning indexes are lost, and `table_changes` sees every file replaced. |
| Convert on read, and put the width into cache keys | Chosen. Statistics are reachable only through a lookup that takes the type. |

An index key of a negative decimal differs between the widths, so a probe carries both keys. Stale hot fields and the predicates of reservations
can read a wide file with the narrow type; narrowing saturates so that they do not fail other statements.

## Partition specs

Each file has a spec id, and compaction stays within a spec. Repartitioning in compaction would need outputs in many partitions and an explicit position
map for every rewrite. Rollups could have been keyed by spec, with one scan for each, or turned off for mixed tables; they use the finest partitioning that
all specs determine instead. Considering only specs with live files would give finer entries, but coordinators that began to track a table at different
sequences would then exchange entries whose equal keys mean different periods.

## Dropped tables

RESTORE copies the rows. Reviving the files would be instant, but needs a change that carries a whole table state, which collection, redaction and backups
would all have to understand. A table with erasures stays unrestorable, because its drop is what purges those rows.

## Faults that the first tests found

- The reader of tiny files used a file's constant for stored NULLs too. That was harmless while the constant of a stored column was always NULL,
  and returned the initial default once it was not.
- Loading a checkpoint looked up the column of an old spec, which may since have been dropped. Only the test's restart showed it.

Reading the code afterward found two more, both in uncommitted DDL. A rolled-back ADD COLUMN frees its field id, under which bundles had cached its default.
And ERASE, DROP TABLE and RESTORE in one transaction would have brought the erased rows back.
