# Following a table's rows for a restore

## Problem

`restore --erasures-from` must find the later erasures that concern each table of a backup, although a rebuild gives a table a new id.
Three versions inferred a table's successors from names, columns, secrets and row counts. Independent model-run tests broke the first two through their exceptions, in both directions: an erased customer returned, or a restore without any later ERASE was refused.

## Options

| Option | Result |
|---|---|
| Refuse every table that lost its id, if the source has any later erasure | Safe, but it refuses a week of dbt runs, and a table that was dropped by mistake |
| Replay the source's log | A backup has no log, and entries did not name the tables that a statement read |
| Record each table's ancestors by id | Grows with every run, because any version may have a backup |
| Record events by table name | Chosen. A job reuses its names, so the record stops growing after its first run |

## Decision

A write logs the tables that it read. The snapshot keeps, by name, the renames, the copies, the loss of a name, the last load from outside, and the erasures, key reassignments and domain of each dropped table.

**A table is continued under its name, under the names that it was renamed to and, if one of those was left without a filled table, in the tables that got its rows.** A later erasure there that the restore does not repeat on the table is a refusal.
What is not recorded counts against the restore: a new table without a source may continue any dropped one, and every table may if the record starts after the backup.

After a swap, copies count only for tables with new names, which may be archives: dbt derives the existing members of a domain from the staging models that it rebuilds.
The lineage cannot tell a staging table from one whose rows moved, so the restore reads the backed-up table, and accepts a copy's erasures if no row with their keys remains.

## Costs and limits

- A write walks its plan for scans. It logs one more change if its table is new or has never had a load, or if the copy is not yet recorded.
- A checkpoint holds about 32,768 events at most, besides the copies between live tables. Beyond that the older half goes, and older backups are treated like those of log format 4.
- Once a table has had a load, all its later writes count as loads, so that they need no declaration.
- Names make the result a superset. A dropped table is refused if its name ever filled a table with later erasures, since a backup may interrupt a rebuild.
- Rows that a client carries into a table with a name of the backup are [found by testing every column](column-lineage.md). The copies of log formats 1 to 4 are not traced, if the backup is newer than the upgrade.
