# Storing an INT96 column changed the filters on it

**Found by.** An independent model-run test of the loaders.

**Symptom.** Outside UTC, an INSERT of an INT96 column into a `timestamp` ignored the offset in `v >= '2024-06-01 14:00-04'`, and reversed `v AT TIME ZONE`.

**Cause.** [The later pass](int96-columns-share-one-type.md) restores the instant only at a cast. A literal and an overloaded function adapt to `timestamp` without one.

**Fix.** `InstantOperands` records the literals with an offset and the operands of AT TIME ZONE that the first pass read as instants. Later passes give them that type, so the cast appears.

**Cost.** A value that is computed from the column, as in `date_trunc('hour', v) AT TIME ZONE 'Asia/Tokyo'`, gives 42804. A literal without an offset is still compared with the stored time, as in a session in UTC.

**Test.** `InferredColumnsTest.keepsOffsetsAndZonesBesideInt96InTimestampColumn` and the test after it.
