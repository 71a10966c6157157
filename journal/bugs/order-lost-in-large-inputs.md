# Large inputs lost their order in windows and beside distinct counts

**Found by** an independent model-run comparison with PostgreSQL. All three break the invariant of [implicit order](implicit-order-lost.md), that only rows which one thread streams may lack keys. The last release has them too.

| Symptom | Cause | Fix |
|---|---|---|
| `lag(id) OVER ()` and running totals over a sorted subquery were wrong once the window spilled | The window buffers its rows in a sorter, which had no keys and keeps the order of arrival only in memory | Only a plain numbering relies on that order. Any other window sorts by its input's keys, instead of a sort below it |
| A LIMIT or a second window above `lag(g) OVER ()` saw a series of 400,000 values in any order | From 131,072 rows on, several threads emit a window's rows | The consumers of such a window get keys |
| `array_agg(id), count(DISTINCT hub)` over a sorted subquery with LIMIT returned shuffled blocks | `DistinctCallSeparator` shared the input through an exchange | It leaves an aggregation whole if a call observes an ordered input |

**Siblings.** Twelve such consumers over five kinds of ordered input of 300,000 rows were then right, with and without a memory limit of 24 MB.

**Cost.** A window over a series or VALUES now sorts them. A distinct count beside such a call runs on one task, as that call did before. Neither was measured.

**Tests.** `SpilledWindowOrderTest`, and the cases of a distinct count and of a large window in `implicit-order.sql`.
