# Two statements of the combination test that did not finish

## A peer group that exceeds memory

`bit_xor(x) OVER (ORDER BY constant)` over 7 million rows failed with 53200. The default frame ends with the row's last peer, and a chunk's margin
grew until it held the whole peer group. A running total by day or by status has the same shape.

`OuterPeers` now records, for each boundary between blocks, the count and the aggregate states of the peers beyond it. That takes one more pass in each
direction, and only if a chunk cuts a peer group. `rank`, `percent_rank` and `cume_dist` use the counts. Aggregating by the sort key first and joining the
result would cover only the default frame, and was not built. A frame that excludes the row's peers still holds them in memory.

## An IN subquery whose select list reads the outer row

A MERGE's source had `a IN (SELECT CASE ... outer.m ... END FROM t WHERE ...)` above a join on an OR, which has 450 million rows. It ran for over 60 s, and took
PostgreSQL 0.4 s. The first guess was the OR, whose equalities have different types and so get no hash keys. But the join's size was the cost.

The select list needed the distinct outer values, so the join was computed twice, and the test came after it. PostgreSQL substitutes the select list into
the test, which then reads only outer columns and becomes the join's key. `SubqueryJoiner` now does the same if the list cannot fail and is not volatile.
