# One erasure for all tables

## Problem

After an ERASE on `shipments`, a review found the customer in five other tables: analysts' copies, dbt models and a staging table. The only proof was a range of versions.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How is a domain stored? | A new part of the snapshot, with its own changes, codec and backup rules; or a hidden table | A hidden table without rows. Creation, conflicts, checkpoints and backups already work for tables, and the log needed no new message |
| Where are the requests? | In the snapshot; in the log; in a hidden table | A table. At 2 requests/s over 20 members there are 1.3 billion rows a year. The purge state is joined from the batches when the view is read, so a purge updates no row |
| What happens to a joining table's earlier tombstones? | Hash them again; refuse the join; keep them as another set | Another set. No function turns a hash under one secret into that under another, so each write looks its keys up once for each set. The sets are in the table's definition, so an extension conflicts with the writers that did not know it |
| May a member still have an ERASE of its own? | Yes, in a second set; no | No. Otherwise every write of every member would need two lookups, although one set is nearly always empty |
| When does a joining table lose the erased rows? | In its statement; at the commit; both | At the commit, under a reservation of the tombstones. In the statement, an open transaction would either be aborted by each request, or hold up all of them |
| Does a request ignore reservations? | Always; after a timeout; once the owner has been idle | After 5 s of idle time in total. Ignoring them would abort every nightly MERGE, and a timeout every long one. The earlier rule, 2.5 s without a statement, was defeated by a `SELECT 1` each second |
| Is a dropped member's name free? | Always; never; only that of a copy | Only that of a copy. `DROP TABLE`, then `CREATE TABLE AS` from raw data, would revive the customer in a table that had refused the drop before it joined. Reserving the names of copies would block every analyst's `tmp` |
| Row tombstones for each member? | Always, as for a table; only if the retained history has assigned a key | The latter. They only hide versions with another key, and would be one more file for each member and request |

## What failed

- A table's sets were deleted by its `drop_table` change. In `DROP TABLE o; CREATE TABLE o AS ...`, the successor's later change then recreated the set empty, and the key returned. Sets now end with the statement.
- The first rule for copies followed only the column itself. `SELECT * FROM other JOIN member USING (customer_id)` returns the left column, so an everyday copy escaped without a word.
  Columns that an inner join equates with a key now count, if there is no direct copy, and any other table made from a member gets a NOTICE.
- `SELECT key FROM member EXCEPT SELECT 5` is refused as ambiguous, although it has only the member's keys. The options decide, so this was left.
