# `read_parquet` shifted INT96 into a `timestamp` column

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** Outside UTC, INSERT stored another time than COPY, and MERGE missed its rows.

**Cause.** [Inferring `timestamptz`](read-parquet-differs-from-copy.md) only moved the implicit cast from one type of target to the
other. INT96 does not say which it is.

**Fix.** `Int96Columns` looks in a bound data change for a cast that applies the session's zone to such a value, or to a
column beside it. Then the statement is bound again with `timestamp`. If that also has one, it fails with 42804. Refusing INT96 in
every session outside UTC was rejected, since it is Spark's default.

**Incomplete first fix.** It exempted explicit casts, and missed the cast on the table's side of a set operation, so a DELETE by `EXCEPT` removed rows that the file had. A further independent model-run test found both.

**Cost.** Such a statement lists its files twice. A query still sees `timestamptz`, so that its result types do not depend on the
session.

**Test.** `InferredColumnsTest.storesInt96InTimestampColumnAsCopyDoes` and `refusesInt96ThatEitherTypeWouldShift`.
