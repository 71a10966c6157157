# Row policies and column privileges

## Problem

A view could restrict a regional analyst, but then the analyst could neither change rows nor read a past version.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where are policies stored? | In the table's definition; in the access state | The access state. A past version or a pinned snapshot has an old definition, and would bring a dropped policy's rows back. The access state is always read from the newest snapshot, and already knows which roles are in use. Our first plan was the definition. |
| Where are they enforced? | In the scan operator; in the binder | The binder. The plan then carries the filter, so the result cache, materialized views and read sets are right without knowing of policies. |
| What does an ordinary privilege check mean for a restricted role? | Passes, and each caller must add the filter; fails | It fails. Three entry points accept the role. RESTORE, ERASE, the Iceberg catalog and all statistics then refuse it without a change, as will the next statement that somebody adds. |
| How is a forbidden column refused? | A check at each reference; a placeholder in the namespace | A placeholder for FROM entries. `JOIN ... USING` and `NATURAL JOIN` did not pass through the existing check of references, and other paths may not either. A change's target keeps that check, because it also decides whether the SELECT policies apply. |
| How is a condition stored? | A bound tree; text | Text with field ids, through the rewriting that views have. Its tables are qualified at creation, so a temporary table cannot capture a name. |
| Are batches run as sets? | With a check of each execution; one at a time | One at a time. A set omits an execution that a later one overwrites, which would escape `WITH CHECK`. |
| Is EXPLAIN allowed? | Without figures; not at all | Not at all, as for a view. Join order and pruning depend on the hidden rows too. |

A failing check is an ordinary filter, which the optimizer would move below joins, where it would fail for rows that the statement never writes. So it has a barrier on each side.

## Comparison with PostgreSQL

`RowPolicyTest` draws policies, grants and roles, runs 36 kinds of statement on both systems, and compares rows, counts, SQLSTATEs and the table afterward.
CI runs 25 sets of policies, which are 900 statements.
The combination test runs queries and changes under a policy after the same queries have filled the caches without one.

We differ on purpose in `ON CONFLICT DO UPDATE ... WHERE`. If the condition is evaluated before the check of the existing row, the presence of an error answers any question about a hidden row.
