# Following columns for a restore

## Problem

The [table lineage](table-lineage.md) says which tables got a table's rows. To test a backup against their tombstones, the restore took the column with the erase key's name.
That [revived customers](bugs/restore-misses-renamed-key.md), and [refused unrelated `id` columns](bugs/restore-refuses-unrelated-id-column.md). Three fixes had each patched one case.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Always test every column | Needs no record. But small integers occur in most tables, so a staging model that loses order 42 would be refused once customer 42 is erased |
| Record only the sources of erase keys | Small, but a key passes through tables without one, and a table can get its erase key later |
| Record field ids | They survive renames. But the lineage is by table name, and a model that gains a column shifts the ids of the others, so each id would soon lead everywhere |
| Record the pairs of column names that each write connects, and column renames | Chosen |

## Decision

**Two columns are related only if the log says so, and where it cannot say, all are.**

- `ColumnInputs` walks a write's bound plan. It marks a pair as computed unless the value keeps its text, which is what a tombstone hashes. Every comparison connects its columns in both directions, because `USING` takes the key from either side, and a literal is connected with all columns of its row.
- Those indirect pairs only widen a test. A live column [excuses a value](bugs/restore-trusts-compared-columns.md) only if it continues the tested column directly, and no other column of that table.
- A computed key cannot be tested. A dropped source is then refused, and a rebuilt one is accepted only if the rebuild has every value that the restore would keep.
- Copies between tables count at any time, because a recurring one is logged once. Updates and renames within a table count only after the backup, and are logged each time.
  Otherwise two column replacements through one temporary name would relate their columns forever.
- An edge without columns, from an earlier build of log format 5 or beyond a limit, leads from every column to every column.

## Costs and limits

- A dropped table is refused if any keyed table has had a load since the backup, and has erased a value that one of its columns has. With integer keys that is common.
  The log of a client's reload equals that of an unrelated INSERT, so no rule can accept one and refuse the other. Trusting a dropped member's declared key was rejected, since it would revive a case that was refused before.
- A write that scans a table walks its plan once more. An UPDATE that computes a column logs that pair. Neither was measured.
- A snapshot holds up to 131,072 pairs, a write logs up to 16,384, and the test of a computed key holds up to 256 MiB of distinct values. Beyond the first two, all columns are tested, and beyond the third the restore refuses.
- A rebuilt table whose rows got their key through a join on another value looks like any dimension of that join. Only its column with the key's name [is then tested](bugs/restore-misses-renamed-key.md).
