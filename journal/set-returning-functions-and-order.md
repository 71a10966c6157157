# Set-returning functions follow DISTINCT ON, but precede the final sort

**Problem.** A model-run comparison with PostgreSQL showed that `SELECT DISTINCT ON (k) unnest(a) ... ORDER BY k` kept one element for each key, and selected another row if the first had an empty array.
In a result of 90,000 rows, ORDER BY also permuted one row's elements. Wharf expanded first. PostgreSQL expands last if there is an ORDER BY and no key uses the function.

| Option | Result |
|---|---|
| Put the Series above the Sort | Not built. It sorts fewer rows, but WITH TIES, computed limits, `ARRAY(subquery)` and decorrelation all restore the order from a Sort's keys, and would each need the keys below. |
| Add only the element's position to the sort keys | Not built. Input rows with equal keys would interleave their elements. |
| Apply DISTINCT ON, number the rows with equal sort keys, expand, then sort by the keys, that number and the position | Chosen. The Sort stays the root, and only WITH TIES must ignore the added keys. |

**Cost.** The numbering is one more window, which is omitted if DISTINCT ON makes the keys unique. An outer filter on other columns than the sort keys cannot pass below it.
These are milliseconds for `SELECT id, unnest(a) FROM r ORDER BY id DESC` on a million arrays of three elements, with two workers on a busy machine.
The earlier commit, c25ce429, and the new one alternated. Each first run is cold.

| Clause | Before | After |
|---|---|---|
| `LIMIT` 10 to 14 | 608, 103, 99, 125, 172 | 1,050, 220, 159, 128, 191 |
| `OFFSET` of nearly all rows | 643, 380, 335, 328, 298 | 581, 457, 448, 378, 391 |

**Test:** `row-order.sql`.
