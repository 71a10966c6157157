# Reads that fill a new or temporary table

**Problem.** Every read of a write was validated at the commit. A dbt model reads its source for seconds, and a stream changes that source many times a second. So table and
incremental models got 40001, and dbt does not retry. A model of a million rows reserved its source instead, and stopped the stream until it had committed.

**Invariant.** A statement that only fills a table which no other session can see takes effect at its snapshot. Its reads are validated only where the rest of the transaction could lose
a write or an erasure by it (`SourceReads`).

## Options

| Option | Outcome |
|---|---|
| Always reserve the sources | Rejected. The stream would stop for each model, and an idle moment of 2.5 s would still fail the model |
| Run the model again in the coordinator | Rejected. The second run needs the reservation too |
| Validate no read of CREATE TABLE AS, as PostgreSQL does | Rejected. `CREATE TABLE n AS TABLE t; DROP TABLE t; ALTER TABLE n RENAME TO t` would silently lose the writes in between |
| **Keep each read with its snapshot, and decide at the commit** | Chosen |

The commit replays the log from each read's snapshot for these sources:

- **The transaction has changed the source** in any way: its rows, its definition, or by TRUNCATE or DROP.
- **Another statement of the transaction has read the source** for a write. The first version lacked this rule, and [lost rows](bugs/regressions-of-source-reads.md).
- **Two statements have filled such tables.** Then all their sources count, so that no two copies disagree. A dbt model has one.
- **The source has had an ERASE,** and some table that the transaction filled is not a member of the source's domain. A member gets the domain's erasures at the commit. A temporary
  table is never one, so an incremental model has this conflict. It cannot be exempt: a purge finds the dropped copies of a table by their commit's sequence, and would miss one that commits after the ERASE.

The last rule checks every write since the read. **A wrong guess** was that the ERASE's own commit suffices: the stream may have updated or deleted the customer's row first, and the ERASE then removes no row that the copy read.

A change of the source's definition, its TRUNCATE and its watermark conflict as before, since the lineage and the file ledger record them.

## What it costs

- At the default level, two transactions that each copy one table to a temporary one and then write the other can both commit, as with a SELECT. SERIALIZABLE prevents that.
- A long copy no longer reserves its source, because it cannot know that a later statement will replace it. So a job that does loses its first attempt beside writers, unless its copy [resembles a rebuild](bugs/first-rebuild-loses.md), and wins its second.
  `CopyHistory` lets a job's later runs on that coordinator reserve at once, although they have new sessions. Reserving in every transaction block was rejected, since dbt runs each model in one.
  The copy still reserves the source's tombstones if an erasure would abort it. That delays the erasures of keys that it does not read too.
- REFRESH writes a table that others read, so its reads stay validated. It now always reserves them, and the stream waits for it.

**Test:** `SourceReadTest`.
