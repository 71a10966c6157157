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

## Cost beside `mixed`

The target was 2 requests/s over 20 members, with a dashboard p99 within 1.2 times of that without a domain. **The rate holds, but the p99 is not proven.**
The runs alternate `bench mixed --scale small` with `--keys` and with `--erase-domain 20`, for 60 or 75 s, on 2 coordinators and 2 workers with a directory store.
The machine was shared, with a load of 50 to 190 on 32 cores. The first three pairs are of an earlier build. No answer was wrong.

| Pair | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Dashboard p99 with `--keys`, ms | 38 | 32 | 27 | 43 | 34 | 26 | 18 | 24 |
| With the domain | 48 | 25 | 29 | 182 | 281 | 18 | 21 | 31 |
| Ratio | 1.28 | 0.77 | 1.07 | 4.3 | 8.2 | 0.71 | 1.15 | 1.29 |
| ERASE p50 with `--keys`, ms | 63 | 57 | 53 | 68 | 54 | 38 | 31 | 39 |
| With the domain | 155 | 108 | 107 | 151 | 130 | 77 | 102 | 116 |

The median ratio is 1.21. In pairs 4 and 5, commits of all kinds took about a second for some 12 s, and the cause is unknown. It may be the shared disk: an independent `fsync`
later stalled for up to 0.3 s. But only runs with the domain had it, so repeat this on a quiet machine.

A request alone took about 100 ms and 125 ms of CPU time on all nodes, because the members' DELETEs are planned and run one after another. One plan for all members was not tried.

With about two members created, renamed or dropped each second, 98 of 190 attempts got 40001, and no request needed more than 5. Nothing guarantees a request's progress against new members.
That run also showed 72000 for a member that was dropped concurrently, which is now 40001.

## What failed

- A table's sets were deleted by its `drop_table` change. In `DROP TABLE o; CREATE TABLE o AS ...`, the successor's later change then recreated the set empty, and the key returned. Sets now end with the statement.
- The first rule for copies followed only the column itself. `SELECT * FROM other JOIN member USING (customer_id)` returns the left column, so an everyday copy escaped without a word.
  Columns that an inner join equates with a key now count, if there is no direct copy, and any other table made from a member gets a NOTICE.
- `SELECT key FROM member EXCEPT SELECT 5` is refused as ambiguous, although it has only the member's keys. The options decide, so this was left.
