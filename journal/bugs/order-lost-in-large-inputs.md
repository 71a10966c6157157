# Large inputs lost their order in windows and beside distinct counts

**Found by** an independent model-run comparison with PostgreSQL. All three break the invariant of [implicit order](implicit-order-lost.md), that only rows which one thread streams may lack keys. The last release has them too.

| Symptom | Cause | Fix |
|---|---|---|
| `lag(id) OVER ()` and running totals over a sorted subquery were wrong once the window spilled | The window buffers its rows in a sorter, which had no keys and keeps the order of arrival only in memory | Only a plain numbering relies on that order. Any other window sorts by its input's keys, instead of a sort below it |
| A LIMIT or a second window above `lag(g) OVER ()` saw a series of 400,000 values in any order | From 131,072 rows on, several threads emit a window's rows | The consumers of such a window get keys |
| `array_agg(id), count(DISTINCT hub)` over a sorted subquery with LIMIT returned shuffled blocks | `DistinctCallSeparator` shared the input through an exchange | The copy for the other calls sorts the shared rows again. A series or VALUES has no keys, so it is copied, or else the aggregation stays whole |

**Failed attempt.** The first fix left an aggregation whole if any node below it was a sort, a series or VALUES. A second test then got 53200 for a distinct count over a table that was only joined to such a node.

**Siblings.** That test also found that `row_number() OVER ()` followed the order of a sorted window that preceded it in the select list. Windows that observe their input's order are now evaluated first.
Twelve such consumers over five kinds of ordered input of 300,000 rows were then right, with and without a memory limit of 24 MB.

**Cost.** A window over a series or VALUES now sorts them. A distinct count beside such a call over a series with a volatile function, a window or a LIMIT runs on one task, and its set cannot spill, which is a regression. Neither was measured.
`row_number() OVER ()` after a sorted window now numbers the rows of a table in stored order, where PostgreSQL uses that window's.

**Tests.** `SpilledWindowOrderTest`, `DistinctCountTest.spillsSetsBesideCallThatObservesOrder`, and the cases of a distinct count and of a large window in `implicit-order.sql`. `distinct_count_of_volatile_series_does_not_spill.py` is expected to fail.
