# A LIMIT produced all of a long series

**Found by** the tests of execution, with `limit_sorts_whole_series.py`. A regression of [the fix of implicit order](implicit-order-lost.md).

**Symptom.** `SELECT n FROM generate_series(1, 2147483647) n WHERE n NOT IN (SELECT id FROM used) LIMIT 1` did not finish in 5 s, and neither did a LIMIT over the series of two rows of VALUES.

**Cause.** A join may reorder its rows, and so does a series of several input rows. `OrderEnforcer` therefore sorts by the value, and that top-N read all of its input.

**Fix.** The plan is unchanged. `SeriesThreshold` records a key up to which the sort already has enough rows, and the series skips the values above it.

**Rejected.** Streaming such plans without a sort: a join can swap its inputs or spill at run time, and would then return other rows.

**Limit.** A series is still produced whole if it descends, is not of integers, or reaches the sort through an exchange or the build side of a join.

**Test.** The series with a LIMIT in `implicit-order.sql`, and the script. `limit_sorts_descending_series.py` is expected to fail.
