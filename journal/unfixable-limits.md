# Limits that no fix can remove

Found by a model-run review of the project's own records.

| Limit | Why no fix exists | What Wharf does |
|---|---|---|
| The first release's `numeric`, `char(n)` and CREATE TABLE AS columns keep their old rounding and comparison | It stored only the resolved type. A plain `numeric` and a declared `numeric(38, 9)` have the same bytes, so a migration would change columns that were meant that way | The upgrade steps say to rebuild the table |
| Its views' literals without an offset mean UTC | The creating session's zone was not stored | The upgrade steps say to recreate them |
| Time travel shows a row's versions with an earlier erase key, if the first release changed the key and erased the row | It logged neither the assignment nor the erased row's id | Those versions expire with the history, or at a VACUUM |
| A coordinator that reaches neither the store nor a peer serves no fresh read | It cannot tell a partition with commits behind it from one without. Answering would miss acknowledged commits, unless all commits stopped whenever one coordinator is unreachable | 57P03, or `last_known` on request |
| A query fails if it loses a node after it has sent rows | The protocol cannot take rows back, and a rerun returns an unordered result in another order. Only buffering the whole result, which has no bound, would hide the loss | Results up to 1 MiB are retried; larger ones fail with 58030 |

None of these was tried in code. The last one could be narrowed by spilling results to the store, which is a feature with its own cost for every large query.
