# Limits that no fix can remove

Found by a model-run review of the project's own records.

| Limit | Why no fix exists | What Wharf does |
|---|---|---|
| The first release's `numeric`, `char(n)` and CREATE TABLE AS columns keep their old rounding and comparison | It stored only the resolved type. A plain `numeric` and a declared `numeric(38, 9)` have the same bytes, so a migration would change columns that were meant that way | The upgrade steps say to rebuild the table |
| Its views' literals without an offset mean UTC | The creating session's zone was not stored | The upgrade steps say to recreate them |
| Time travel and RESTORE return an erased row's versions with an earlier erase key, if the first release changed the key, whether the ERASE preceded or followed the upgrade | It did not mark the assignment, and its ERASE did not log the row's id | Those versions expire with the history, or at a VACUUM |
| A coordinator that reaches neither the store nor a peer serves no fresh read | It cannot tell a partition with commits behind it from one without. Answering would miss acknowledged commits, unless all commits stopped whenever one coordinator is unreachable | 57P03, or `last_known` on request |
| A coordinator that was cut off before a table got its `erase_key` shows erased rows in that table's past versions (found by an independent model-run test of the core) | It has the same state whether or not the key was set behind the partition. Reads of committed versions must continue in one case and be refused in the other. The alternatives are to refuse every past version there, or every first ERASE while one coordinator is down, which would leave the rows visible on all | It [now refuses every past version](bugs/cut-off-coordinator-misses-erase-key.md), except in `last_known` mode |
| A coordinator that is cut off accepts logins, so a URL with several hosts may choose it | It cannot know whether the session will read a past version or choose `last_known`. Refusing the login was tried, and undone because it denied both | Fresh reads and writes fail with 57P03 |
| Erased values outlast the deadline on a silent node, or in an object that the store refuses to delete | Wharf can neither reach that disk nor override the store's permissions and locks | It removes the other copies, never reports `purged`, and counts the batch in `wharf_purges_overdue` |
| Erased values outlast the deadline in a damaged data file | The file's other rows cannot be read to rewrite them. Deleting it would lose confirmed rows that a repair could still save, which only the operator can decide | It rewrites the other files, and the batch stays `closed` and becomes overdue |
| A query fails if it loses a node after it has sent rows | The protocol cannot take rows back, and a rerun returns an unordered result in another order. Only buffering the whole result, which has no bound, would hide the loss | Results up to 1 MiB are retried; larger ones fail with 58030 |

Only the refusal of logins was tried in code. The last one could be narrowed by spilling results to the store, which is a feature with its own cost for every large query.
