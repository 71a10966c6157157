# A LIMIT produced all of a long series

**Found by** the tests of execution, with `limit_sorts_whole_series.py`. A regression of [the fix of implicit order](implicit-order-lost.md).

**Symptom.** `SELECT n FROM generate_series(1, 2147483647) n WHERE n NOT IN (SELECT id FROM used) LIMIT 1` did not finish in 5 s, and neither did a LIMIT over the series of two rows of VALUES.

**Cause.** A join may reorder its rows, and so does a series of several input rows. `OrderEnforcer` therefore sorts by the value, and that top-N read all of its input.

**Fix.** The plan is unchanged. `SeriesThreshold` records a key up to which the sort already has enough rows, and the series skips the values above it.

**Rejected.** Streaming such plans without a sort: a join can swap its inputs or spill at run time, and would then return other rows.

**Second fix.** A descending series, and one of decimals or timestamps, still had two sort keys, of which the first was computed. With a constant step, the key is now the value in the step's direction, and the threshold complements descending keys.

**Limit.** A series is still produced whole if its step is computed or depends on the calendar, its values have over 18 digits, or it reaches the sort through an exchange or the build side of a join.

**Test.** The series with a LIMIT in `implicit-order.sql`, the script, and `limit_sorts_descending_series.py`. `limit_sorts_series_with_computed_step.py` is expected to fail.
The longest series run only on Wharf: PostgreSQL stores all values of a series in FROM, which took minutes.
